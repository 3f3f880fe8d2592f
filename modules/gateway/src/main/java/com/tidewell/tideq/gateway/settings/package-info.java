/**
 * A queue's name, attributes, tags and policies: how each is checked, stored and shown. Whatever
 * the cluster would not enforce is refused here. Nothing in this package calls the cluster.
 */
package com.tidewell.tideq.gateway.settings;
