package com.tidewell.tideq.base;

/** The addresses within a node at which peer messages arrive. */
public final class Ports {
  /** Node-wide service: reads and changes of the catalog. */
  public static final int CATALOG = port(0, 0);

  /** Node-wide service: passes a message on to a node that its sender cannot reach. */
  public static final int RELAY = port(0, 1);

  /** Node-wide service: status, and commands from operators. */
  public static final int CONTROL = port(0, 2);

  /** Node-wide service: times round trips. */
  public static final int PULSE = port(0, 3);

  /** Node-wide service: the frames of shards' histories. */
  public static final int HISTORY = port(0, 4);

  /** Node-wide service: nodes that keep watch over each other's disks. */
  public static final int WITNESS = port(0, 5);

  /** Node-wide service: what tenants use of their rates. */
  public static final int RATES = port(0, 14);

  /** Node-wide service: the cuts of a backup. */
  public static final int BACKUP = port(0, 15);

  private Ports() {}

  public static int raft(int group) {
    return port(1, group);
  }

  /** Where replicas of a stream ask each other for bodies. */
  public static int bodies(int group) {
    return port(2, group);
  }

  public static int shard(int shard) {
    return port(3, shard);
  }

  /** Where the replies to one loop's calls arrive. */
  public static int replies(int loop) {
    return port(4, loop);
  }

  /** Whether the port takes calls or replies, which pass between any two nodes of a cluster. */
  public static boolean isForCalls(int port) {
    return isOfShard(port) || (port & 7) == replies(0);
  }

  /** Whether the port takes rare questions, whose askers wait for an answer or a lost link. */
  public static boolean isForQuestions(int port) {
    return port == CATALOG || port == CONTROL;
  }

  public static boolean isOfShard(int port) {
    return (port & 7) == shard(0);
  }

  private static int port(int kind, int index) {
    return index << 3 | kind;
  }
}
