package com.tidewell.tideq.gateway.actions;

import com.tidewell.tideq.api.Duty;
import com.tidewell.tideq.api.Scope;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.gateway.auth.Service;
import com.tidewell.tideq.gateway.wire.Members;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The one declaration of an action: who may call it, what it does, whether it is audited, and what
 * remembers it for its retries. Code asks these, and never a name.
 *
 * @param members those that it takes. Null for an action of AWS, which ignores all others.
 * @param onlyManagesPolicy whether a request does no more than read or set the policy
 * @param duty what an admin key must have for it
 */
public record Operation(
    Api api,
    String name,
    Needs needs,
    Effect effect,
    Audited audited,
    Memory memory,
    @Nullable Members members,
    Predicate<Exchange> onlyManagesPolicy,
    Duty duty) {

  /** What stands before the dot in an action's full name. */
  public enum Api {
    SQS(Service.SQS.target()),
    SNS(Service.SNS.target()),
    STS(Service.STS.target()),
    IAM(Service.IAM.target()),
    CLOUDWATCH(Service.CLOUDWATCH.target()),
    ADMIN("TideqAdmin");

    final String prefix;

    Api(String target) {
      prefix = target + ".";
    }
  }

  /** The key that may call it. */
  public enum Needs {
    /** None. The request proves itself in another way. */
    NO_KEY(null),

    /** Any tenant's key, since libraries look around before they send or receive. */
    ANY(null),
    SEND(Scope.Right.SEND),
    RECEIVE(Scope.Right.RECEIVE),
    MANAGE(Scope.Right.MANAGE),
    ADMIN(null);

    final Scope.@Nullable Right right;

    Needs(Scope.@Nullable Right right) {
      this.right = right;
    }
  }

  /**
   * What it reads or changes. That decides who vouches for its key, and what it waits for.
   *
   * <p>Nodes answer by their own copies of the catalog, so a change of it must say why no node
   * whose copy lags can give a wrong answer afterwards.
   */
  public enum Effect {
    /** It works on a node that has never heard from the catalog. */
    READS_NODE,
    /** It goes by this node's copy, and so works while the catalog has no majority. */
    READS_COPY,
    READS_CATALOG,
    READS_QUEUE,
    CHANGES_MESSAGES,
    /** It only adds to the catalog. A node that lacks a row asks before it says there is none. */
    ADDS_ROWS,
    /** It changes a queue's or topic's row, whose shards then refuse calls by the former one. */
    CHANGES_ROUTES,
    /** It changes what nodes do in the background. No call is answered by it. */
    BEGINS_WORK,
    /** It changes a row that nodes believe, and so is not done until every node has that. */
    CHANGES_EVERY_NODE,
    /** The same, for a change that may end a tenant's key. */
    ENDS_KEYS,
    /** It changes the nodes themselves, and works while the catalog has no majority. */
    CHANGES_NODES;

    boolean onlyReads() {
      return switch (this) {
        case READS_NODE, READS_COPY, READS_CATALOG, READS_QUEUE -> true;
        case CHANGES_MESSAGES,
            ADDS_ROWS,
            CHANGES_ROUTES,
            BEGINS_WORK,
            CHANGES_EVERY_NODE,
            ENDS_KEYS,
            CHANGES_NODES ->
            false;
      };
    }
  }

  /** Which of its calls the audit log shows. */
  public enum Audited {
    NEVER,
    ALWAYS,
    IF_IT_SETS_A_POLICY,
    /** If it sets how long messages last, or who can reach them. */
    IF_IT_SETS_A_SAFEGUARD
  }

  /** Where an attempt leaves the trace by which another attempt at its call knows of it. */
  public enum Memory {
    /** It changes nothing. */
    NONE,
    /** It leaves no trace. A repeat goes by how things are. */
    STATE,
    /** A dedup key in the stream. */
    DEDUP_KEY,
    /** The attempt that its claims record. */
    CLAIM,
    /** The message's record, which remembers what last changed it. */
    RECORD,
    /** A mark in the stream. */
    MARK,
    /** The request that a move task records. */
    TASK,
    /** One note in the catalog, under a stamp that it makes before it changes anything. */
    NOTE,
    /** One of several notes, or none, by what it finds in the cluster. */
    NOTES
  }

  public Operation {
    Invariant.check(
        effect.onlyReads() == (memory == Memory.NONE),
        "an action has a memory of retries exactly if it changes something");
    Invariant.check(
        (api == Api.ADMIN) == (needs == Needs.ADMIN), "the admin key is for the admin API");
    Invariant.check(api != Api.ADMIN || members != null, "an admin action names its members");
  }

  /** One that AWS has too. */
  public static Operation ofAws(
      Api api, String name, Needs needs, Effect effect, Audited audited, Memory memory) {
    return new Operation(api, name, needs, effect, audited, memory, null, _ -> false, Duty.ALL);
  }

  /** One of our own, which refuses every member but these. */
  public static Operation ofOurs(
      Api api,
      String name,
      Needs needs,
      Effect effect,
      Audited audited,
      Memory memory,
      String members) {
    return new Operation(
        api, name, needs, effect, audited, memory, Members.of(members), _ -> false, Duty.ALL);
  }

  /** No policy denies its owner such a request, or one mistake would lock a queue for good. */
  public Operation managingPolicyIf(Predicate<Exchange> request) {
    return new Operation(api, name, needs, effect, audited, memory, members, request, duty);
  }

  public Operation openTo(Duty lesser) {
    return new Operation(
        api, name, needs, effect, audited, memory, members, onlyManagesPolicy, lesser);
  }

  /** Such as {@code AmazonSQS.SendMessage}. */
  public String target() {
    return api.prefix + name;
  }
}
