/**
 * Encrypts payloads before they leave the gateway. Start reading at {@code PayloadCipher}.
 *
 * <p>A payload and its master key are all that it takes to read a message. No key is stored in the
 * catalog or on a shard, so no loss of either can make a surviving message unreadable.
 */
package com.tidewell.tideq.gateway.encryption;
