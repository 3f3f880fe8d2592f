package com.tidewell.tideq.server.cli;

import com.tidewell.tideq.client.CallFailedException;

/** What to do about the errors that people meet most. */
final class Advice {
  private Advice() {}

  static String on(CallFailedException failure) {
    return failure.getMessage()
        + switch (failure.errorCode()) {
          case "QueueDoesNotExist" ->
              " See 'tideq queue list', or make it with 'tideq queue create'.";
          case "QueueNameExists" -> " See its settings with 'tideq queue show'.";
          case "NoSuchTenant" -> " See 'tideq tenant list'.";
          case "InvalidClientTokenId" ->
              " Check TIDEQ_ACCESS_KEY and the cluster file. An operator makes keys with 'tideq key create'.";
          case "ReceiptHandleIsInvalid" -> " Receive the message again for a new receipt.";
          case "RequestThrottled" -> " An operator can raise the limit with 'tideq quota set'.";
          case "ServiceUnavailable" -> " 'tideq status' shows which nodes and shards are down.";
          default -> "";
        };
  }
}
