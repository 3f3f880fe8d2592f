package com.tidewell.tideq.queue.topic;

/** Why a topic keeps back its copies for a queue of another tenant's. */
public enum Hold {
  NONE,
  /** That tenant has spent its quota of stored bytes. */
  FULL,
  SUSPENDED
}
