/**
 * A node as a process: its settings, threads, sockets and files, wired to the core. Start reading
 * at {@code NodeProcess}.
 */
package com.tidewell.tideq.server;
