/**
 * The {@code bin/faults} command. {@code scenario} tells the stories, {@code rig} makes the faults,
 * {@code load} makes and records the calls, and {@code check} judges the {@code history}.
 */
package com.tidewell.tideq.harness;
