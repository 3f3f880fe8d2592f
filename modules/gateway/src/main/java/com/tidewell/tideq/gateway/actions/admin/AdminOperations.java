package com.tidewell.tideq.gateway.actions.admin;

import static com.tidewell.tideq.gateway.actions.Operation.Audited.ALWAYS;
import static com.tidewell.tideq.gateway.actions.Operation.Audited.NEVER;
import static com.tidewell.tideq.gateway.actions.Operation.Effect.ADDS_ROWS;
import static com.tidewell.tideq.gateway.actions.Operation.Effect.BEGINS_WORK;
import static com.tidewell.tideq.gateway.actions.Operation.Effect.CHANGES_EVERY_NODE;
import static com.tidewell.tideq.gateway.actions.Operation.Effect.CHANGES_MESSAGES;
import static com.tidewell.tideq.gateway.actions.Operation.Effect.CHANGES_NODES;
import static com.tidewell.tideq.gateway.actions.Operation.Effect.CHANGES_ROUTES;
import static com.tidewell.tideq.gateway.actions.Operation.Effect.ENDS_KEYS;
import static com.tidewell.tideq.gateway.actions.Operation.Effect.READS_CATALOG;
import static com.tidewell.tideq.gateway.actions.Operation.Effect.READS_COPY;
import static com.tidewell.tideq.gateway.actions.Operation.Effect.READS_NODE;
import static com.tidewell.tideq.gateway.actions.Operation.Memory.NONE;
import static com.tidewell.tideq.gateway.actions.Operation.Memory.NOTE;
import static com.tidewell.tideq.gateway.actions.Operation.Memory.STATE;

import com.tidewell.tideq.api.Duty;
import com.tidewell.tideq.gateway.actions.Action;
import com.tidewell.tideq.gateway.actions.Operation;
import com.tidewell.tideq.gateway.actions.Operation.Api;
import com.tidewell.tideq.gateway.actions.Operation.Audited;
import com.tidewell.tideq.gateway.actions.Operation.Effect;
import com.tidewell.tideq.gateway.actions.Operation.Memory;
import com.tidewell.tideq.gateway.actions.Operation.Needs;
import com.tidewell.tideq.gateway.actions.Row;
import com.tidewell.tideq.gateway.actions.UsageActions;
import java.util.List;

/** The actions of the admin API, each with the members that it takes. */
public final class AdminOperations {
  public static final List<Row> ALL =
      List.of(
          openTo(
              Duty.TENANTS,
              admin(
                  "CreateTenant",
                  ADDS_ROWS,
                  ALWAYS,
                  NOTE,
                  "name accountId",
                  TenantActions::create)),
          openTo(
              Duty.WATCH,
              admin("ListTenants", READS_CATALOG, NEVER, NONE, "after max", TenantActions::list)),
          openTo(
              Duty.WATCH,
              admin("DescribeTenant", READS_CATALOG, NEVER, NONE, "name", TenantActions::describe)),
          openTo(
              Duty.TENANTS,
              admin(
                  "SuspendTenant",
                  CHANGES_EVERY_NODE,
                  ALWAYS,
                  NOTE,
                  "name goneNodes[]",
                  TenantActions::suspend)),
          openTo(
              Duty.TENANTS,
              admin(
                  "ResumeTenant",
                  CHANGES_EVERY_NODE,
                  ALWAYS,
                  NOTE,
                  "name goneNodes[]",
                  TenantActions::resume)),
          admin(
              "RemoveTenant",
              ENDS_KEYS,
              ALWAYS,
              NOTE,
              "name graceSeconds goneNodes[]",
              TenantActions::remove),
          openTo(
              Duty.TENANTS,
              admin(
                  "SetQuotas",
                  CHANGES_EVERY_NODE,
                  ALWAYS,
                  NOTE,
                  "name requestsPerSecond bytesPerSecond connections queues storedMb goneNodes[]",
                  TenantActions::setQuotas)),
          openTo(
              Duty.TENANTS,
              admin(
                  "CreateKey",
                  ADDS_ROWS,
                  ALWAYS,
                  NOTE,
                  "tenant rights[] prefix",
                  TenantActions::createKey)),
          openTo(
              Duty.TENANTS,
              admin(
                  "RotateKey",
                  ENDS_KEYS,
                  ALWAYS,
                  NOTE,
                  "accessKey graceSeconds endMadeKeys goneNodes[]",
                  TenantActions::rotateKey)),
          openTo(
              Duty.TENANTS,
              admin(
                  "RevokeKey",
                  ENDS_KEYS,
                  ALWAYS,
                  NOTE,
                  "accessKey orConfirm endMadeKeys goneNodes[]",
                  TenantActions::revokeKey)),
          openTo(
              Duty.TENANTS,
              admin(
                  "CreateRole",
                  ADDS_ROWS,
                  ALWAYS,
                  NOTE,
                  "tenant name issuer subject audience keysUrl authority rights[] prefix",
                  RoleActions::create)),
          openTo(
              Duty.TENANTS,
              admin(
                  "DeleteRole",
                  ENDS_KEYS,
                  ALWAYS,
                  NOTE,
                  "tenant name goneNodes[]",
                  RoleActions::delete)),
          openTo(
              Duty.WATCH,
              admin(
                  "GetUsage",
                  READS_CATALOG,
                  NEVER,
                  NONE,
                  "tenant from to after",
                  UsageActions::ofAny)),
          admin("CreateAdminKey", ADDS_ROWS, ALWAYS, NOTE, "role", AdminKeyActions::create),
          admin(
              "RevokeAdminKey",
              CHANGES_EVERY_NODE,
              ALWAYS,
              NOTE,
              "accessKey goneNodes[]",
              AdminKeyActions::revoke),
          admin(
              "ExpireOtherAdminKeys",
              CHANGES_EVERY_NODE,
              ALWAYS,
              NOTE,
              "graceSeconds goneNodes[]",
              AdminKeyActions::expireOthers),
          openTo(
              Duty.WATCH,
              admin("ListAdminKeys", READS_CATALOG, NEVER, NONE, "", AdminKeyActions::list)),
          openTo(
              Duty.WATCH,
              admin("ListMasterKeys", READS_CATALOG, NEVER, NONE, "", MasterKeyActions::list)),
          admin(
              "UseMasterKey",
              CHANGES_EVERY_NODE,
              ALWAYS,
              NOTE,
              "keyId goneNodes[]",
              MasterKeyActions::use),
          openTo(Duty.WATCH, admin("Status", READS_NODE, NEVER, NONE, "", AdminActions::status)),
          openTo(
              Duty.WATCH, admin("NodeInfo", READS_NODE, NEVER, NONE, "", AdminActions::nodeInfo)),
          openTo(
              Duty.WATCH,
              admin(
                  "QueueInfo", READS_CATALOG, NEVER, NONE, "tenant name", AdminActions::queueInfo)),
          openTo(Duty.WATCH, admin("ListNodes", READS_COPY, NEVER, NONE, "", NodeActions::list)),
          admin(
              "AddNode",
              BEGINS_WORK,
              ALWAYS,
              STATE,
              "peer endpoint zone machine id",
              NodeActions::add),
          admin("DrainNode", BEGINS_WORK, ALWAYS, NOTE, "id", NodeActions::drain),
          admin("UndrainNode", BEGINS_WORK, ALWAYS, NOTE, "id", NodeActions::undrain),
          admin("RemoveNode", BEGINS_WORK, ALWAYS, STATE, "id", NodeActions::remove),
          admin("VouchForDisk", CHANGES_NODES, ALWAYS, STATE, "id", NodeActions::vouch),
          openTo(
              Duty.WATCH,
              admin("CanStopNode", READS_COPY, NEVER, NONE, "id", NodeActions::canStop)),
          admin(
              "FinalizeUpgrade",
              CHANGES_NODES,
              ALWAYS,
              STATE,
              "goneNodes[]",
              NodeActions::finalizeUpgrade),
          admin("AddShards", BEGINS_WORK, ALWAYS, STATE, "total", NodeActions::addShards),
          admin("VerifyShard", READS_COPY, ALWAYS, NONE, "shard", NodeActions::verify),
          openTo(
              Duty.BACKUP,
              admin("BackUpCatalog", READS_COPY, ALWAYS, NONE, "after", BackupActions::save)),
          admin(
              "RestoreCatalog",
              ADDS_ROWS,
              ALWAYS,
              STATE,
              "page pageToScreen upload pageBytes offset piece vaultKey tenant stage rehearse"
                  + " keepGrantsOf barActive",
              BackupActions::restore),
          admin("GetBackup", READS_CATALOG, ALWAYS, NONE, "", MessageBackupActions::get),
          admin(
              "SetBackup",
              BEGINS_WORK,
              ALWAYS,
              STATE,
              "replaces setting",
              MessageBackupActions::set),
          openTo(
              Duty.WATCH,
              admin("ListOrphans", READS_CATALOG, NEVER, NONE, "", OrphanActions::list)),
          admin(
              "RestoreOrphan", ADDS_ROWS, ALWAYS, STATE, "id name tenant", OrphanActions::restore),
          admin("DeleteOrphan", CHANGES_ROUTES, ALWAYS, STATE, "id", OrphanActions::delete),
          admin(
              "DeleteLostMessages",
              CHANGES_MESSAGES,
              ALWAYS,
              STATE,
              "shard",
              NodeActions::deleteLostMessages),
          admin(
              "PreviewLoss",
              READS_COPY,
              ALWAYS,
              NONE,
              "shard goneNodes[] fromNode",
              NodeActions::previewLoss),
          admin(
              "AcceptLoss",
              CHANGES_NODES,
              ALWAYS,
              STATE,
              "shard goneNodes[] fromNode keep[]",
              NodeActions::acceptLoss));

  private AdminOperations() {}

  /** The others need a key with every duty. */
  private static Row openTo(Duty duty, Row row) {
    return new Row(row.operation().openTo(duty), row.action());
  }

  private static Row admin(
      String name, Effect effect, Audited audited, Memory memory, String members, Action action) {
    return new Row(
        Operation.ofOurs(Api.ADMIN, name, Needs.ADMIN, effect, audited, memory, members), action);
  }
}
