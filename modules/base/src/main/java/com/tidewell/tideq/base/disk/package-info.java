/**
 * What storage needs from a machine. Start reading at {@code Disk}. There is one implementation on
 * real files and one in the simulator, and all that decides what survives a crash lies above them.
 */
package com.tidewell.tideq.base.disk;
