/**
 * One driver that times a message's whole life (send, receive, delete) on Tideq and on other
 * queues. Start reading at {@code Phases}. To add a system, implement {@code Peer}, name it in
 * {@code PeerBench}, and give {@code run.sh} a script that starts it.
 *
 * <p>Bodies and queue choices come from {@code tideq bench}'s own classes. Every server listens on
 * loopback, and its CPU time and memory are read from {@code /proc}.
 */
package com.tidewell.tideq.peers;
