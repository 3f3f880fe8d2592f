/** Who is calling: Signature Version 4, and the making of keys. */
package com.tidewell.tideq.gateway.auth;
