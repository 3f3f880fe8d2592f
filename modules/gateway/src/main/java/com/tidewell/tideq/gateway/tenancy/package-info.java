/**
 * Keeps tenants apart: who a key belongs to, its quotas, and its turn when the node is saturated.
 * Start reading at {@code Gate}.
 *
 * <p>A request names its key before it has proved anything. So its signature is checked before it
 * may join a tenant's line or spend its quota. {@code Usage} is shared by a node's loops; all else
 * belongs to one.
 */
package com.tidewell.tideq.gateway.tenancy;
