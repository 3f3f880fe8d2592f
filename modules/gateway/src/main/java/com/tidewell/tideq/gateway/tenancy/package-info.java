/**
 * Keeps tenants apart: who a key belongs to, its quotas, and its turn when the node is saturated.
 * Start reading at {@code Gate}.
 *
 * <p>A request names its key before it has proved anything. That name may get it held or refused,
 * but only a checked signature spends a tenant's quota or turn. {@code Usage} is shared by a node's
 * loops; all else belongs to one.
 */
package com.tidewell.tideq.gateway.tenancy;
