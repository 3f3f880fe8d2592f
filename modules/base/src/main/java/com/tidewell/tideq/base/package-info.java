/**
 * Bytes and their codec, and the interfaces through which threads, time and peers reach the core.
 *
 * <p>The core is written against {@code Loop} and {@code Peers} alone, so the same code runs on
 * Netty and under the seeded simulator.
 */
package com.tidewell.tideq.base;
