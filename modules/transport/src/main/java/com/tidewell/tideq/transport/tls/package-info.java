/**
 * Certificates, and TLS on both of a node's ports. Start reading at {@code Authority}, which makes
 * the certificates, and {@code LiveContext}, which keeps them current.
 */
package com.tidewell.tideq.transport.tls;
