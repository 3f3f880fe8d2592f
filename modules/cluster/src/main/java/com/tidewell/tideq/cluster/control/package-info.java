/** What operators see and ask for: status, tenants, and changes to the set of nodes. */
package com.tidewell.tideq.cluster.control;
