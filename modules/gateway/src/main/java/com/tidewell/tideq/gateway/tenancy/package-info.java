/**
 * Keeps tenants apart: who a key belongs to, and its quotas. Start reading at {@code QuotaGate}.
 *
 * <p>A request names its key before it has proved anything. So its signature is checked before it
 * may spend a tenant's quota or take its turn. {@code Usage} is shared by a node's loops; all else
 * belongs to one.
 */
package com.tidewell.tideq.gateway.tenancy;
