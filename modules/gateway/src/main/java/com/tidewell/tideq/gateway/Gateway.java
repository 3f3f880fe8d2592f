package com.tidewell.tideq.gateway;

import com.tidewell.tideq.api.AccessKey;
import com.tidewell.tideq.api.Backend;
import com.tidewell.tideq.base.Bytes;
import io.netty.channel.Channel;

/** The SQS API of one node. */
public final class Gateway {
  public Gateway(GatewaySettings settings) {}

  /** Serves a new connection. Call it on the channel's event loop, which is the backend's loop. */
  public void serve(Channel channel, Backend backend) {
    throw new UnsupportedOperationException();
  }

  /** The credentials that sign admin actions. */
  public static AccessKey adminKey(Bytes clusterSecret) {
    throw new UnsupportedOperationException();
  }
}
