package com.tidewell.tideq.gateway.actions.identity;

import static com.tidewell.tideq.gateway.actions.Operation.Audited.ALWAYS;
import static com.tidewell.tideq.gateway.actions.Operation.Audited.NEVER;
import static com.tidewell.tideq.gateway.actions.Operation.Effect.ADDS_ROWS;
import static com.tidewell.tideq.gateway.actions.Operation.Effect.ENDS_KEYS;
import static com.tidewell.tideq.gateway.actions.Operation.Effect.READS_CATALOG;
import static com.tidewell.tideq.gateway.actions.Operation.Effect.READS_COPY;
import static com.tidewell.tideq.gateway.actions.Operation.Effect.READS_NODE;
import static com.tidewell.tideq.gateway.actions.Operation.Memory.NONE;
import static com.tidewell.tideq.gateway.actions.Operation.Memory.NOTE;
import static com.tidewell.tideq.gateway.actions.Operation.Needs.ANY;
import static com.tidewell.tideq.gateway.actions.Operation.Needs.MANAGE;
import static com.tidewell.tideq.gateway.actions.Operation.Needs.NO_KEY;

import com.tidewell.tideq.gateway.actions.Operation;
import com.tidewell.tideq.gateway.actions.Operation.Api;
import com.tidewell.tideq.gateway.actions.Row;
import java.util.List;

/** The actions of STS and IAM that are served, and one of our own. */
public final class IdentityOperations {
  public static final List<Row> ALL =
      List.of(
          new Row(
              Operation.ofAws(Api.STS, "GetCallerIdentity", ANY, READS_NODE, NEVER, NONE),
              Sessions::getIdentity),
          new Row(
              Operation.ofAws(
                  Api.STS, "AssumeRoleWithWebIdentity", NO_KEY, READS_COPY, NEVER, NONE),
              Sessions::assumeRole),
          new Row(change("CreateAccessKey", ADDS_ROWS), OwnKeys::create),
          new Row(
              Operation.ofOurs(
                  Api.IAM,
                  "CreateLimitedAccessKey",
                  MANAGE,
                  ADDS_ROWS,
                  ALWAYS,
                  NOTE,
                  "Rights[] Prefix"),
              OwnKeys::createLimited),
          new Row(change("UpdateAccessKey", ENDS_KEYS), OwnKeys::update),
          new Row(change("DeleteAccessKey", ENDS_KEYS), OwnKeys::delete),
          new Row(read("ListAccessKeys"), OwnKeys::list),
          new Row(read("GetAccessKeyLastUsed"), OwnKeys::getLastUse));

  private IdentityOperations() {}

  private static Operation change(String name, Operation.Effect effect) {
    return Operation.ofAws(Api.IAM, name, MANAGE, effect, ALWAYS, NOTE);
  }

  private static Operation read(String name) {
    return Operation.ofAws(Api.IAM, name, MANAGE, READS_CATALOG, NEVER, NONE);
  }
}
