package com.tidewell.tideq.api;

import com.tidewell.tideq.api.rate.Rates;
import com.tidewell.tideq.api.usage.UsageBook;
import com.tidewell.tideq.base.ClusterVersion;
import com.tidewell.tideq.base.Loop;

/** All that the gateway needs of the cluster. Each loop of a node has its own. */
public record Backend(
    Loop loop,
    Calls calls,
    Queues queues,
    Directory directory,
    Tenants tenants,
    Admin admin,
    UsageBook usage,
    Rates rates,
    ClusterVersion version) {}
