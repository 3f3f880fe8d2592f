/** The {@code tideq} command, with a class for each subcommand. Start reading at {@code Tideq}. */
package com.tidewell.tideq.server.cli;
