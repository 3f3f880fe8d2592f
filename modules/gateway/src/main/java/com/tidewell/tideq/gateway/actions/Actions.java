package com.tidewell.tideq.gateway.actions;

import com.tidewell.tideq.gateway.settings.Limits;
import com.tidewell.tideq.gateway.settings.Permission;
import com.tidewell.tideq.gateway.topic.SnsErrors;
import com.tidewell.tideq.gateway.wire.Result;
import com.tidewell.tideq.gateway.wire.SqsError;
import com.tidewell.tideq.gateway.wire.SqsException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** The operations that run on futures, by name: all but those of {@link MessageActionType}. */
public final class Actions {
  static final String SQS_SERVICE = "AmazonSQS";
  private static final String ADMIN_SERVICE = "TideqAdmin";

  /** A full page of the longest URLs. */
  private static final int PAGE_BYTES = 512 * Limits.MAX_PAGE_SIZE;

  private static final Map<String, Action> SQS =
      Guards.forTenants(
          Map.ofEntries(
              listing(onQueue("ListMessages", Permission.RECEIVE, Peeking::list)),
              listing(onQueue("SearchMessages", Permission.RECEIVE, Peeking::search)),
              onQueue("GetMessage", Permission.RECEIVE, Peeking::get),
              onQueue("DeleteMessageById", Permission.PURGE, Removals::delete),
              named("RedriveMessageById", Removals::redrive),
              onQueue("PurgeQueue", Permission.PURGE, QueueActions::purge),
              onQueue(
                  "GetQueueAttributes", Permission.GET_ATTRIBUTES, SettingsActions::getAttributes),
              listing(
                  onQueue(
                      "ListDeadLetterSourceQueues",
                      Permission.LIST_SOURCES,
                      QueueListings::deadLetterSources)),
              listing(onQueue("GetQueueHistory", Permission.GET_ATTRIBUTES, QueueHistory::get)),
              named("CreateQueue", QueueActions::create),
              named("GetQueueUrl", QueueActions::getUrl),
              named("DeleteQueue", QueueActions::delete),
              listing(named("ListQueues", QueueListings::queues)),
              named("SetQueueAttributes", SettingsActions::setAttributes),
              named("TagQueue", SettingsActions::tag),
              named("UntagQueue", SettingsActions::untag),
              named("ListQueueTags", SettingsActions::listTags),
              named("AddPermission", SettingsActions::addPermission),
              named("RemovePermission", SettingsActions::removePermission),
              named("StartMessageMoveTask", MoveTasks::start),
              named("ListMessageMoveTasks", MoveTasks::list),
              named("CancelMessageMoveTask", MoveTasks::cancel)));

  private static final Map<String, Action> STS = Map.of(Identity.ACTION, Identity::get);

  private static final Map<String, Action> ADMIN =
      Guards.forAdmin(
          Map.ofEntries(
              named("CreateTenant", TenantActions::create),
              named("ListTenants", TenantActions::list),
              named("DescribeTenant", TenantActions::describe),
              named("SuspendTenant", TenantActions::suspend),
              named("ResumeTenant", TenantActions::resume),
              named("RemoveTenant", TenantActions::remove),
              named("SetQuotas", TenantActions::setQuotas),
              named("CreateKey", TenantActions::createKey),
              named("RotateKey", TenantActions::rotateKey),
              named("RevokeKey", TenantActions::revokeKey),
              named("CreateAdminKey", AdminKeyActions::create),
              named("ExpireOtherAdminKeys", AdminKeyActions::expireOthers),
              named("ListAdminKeys", AdminKeyActions::list),
              named("ListMasterKeys", MasterKeyActions::list),
              named("UseMasterKey", MasterKeyActions::use),
              named("Status", AdminActions::status),
              named("QueueInfo", AdminActions::queueInfo),
              named("NodeInfo", AdminActions::nodeInfo),
              named("ListNodes", NodeActions::list),
              named("AddNode", NodeActions::add),
              named("DrainNode", NodeActions::drain),
              named("UndrainNode", NodeActions::undrain),
              named("RemoveNode", NodeActions::remove),
              named("CanStopNode", NodeActions::canStop),
              named("FinalizeUpgrade", NodeActions::finalizeUpgrade),
              named("VerifyShard", NodeActions::verify),
              named("BackUpCatalog", BackupActions::save),
              named("RestoreCatalog", BackupActions::restore),
              named("ListOrphans", OrphanActions::list),
              named("RestoreOrphan", OrphanActions::restore),
              named("DeleteOrphan", OrphanActions::delete),
              named("DeleteLostMessages", NodeActions::deleteLostMessages),
              named("PreviewLoss", NodeActions::previewLoss),
              named("AcceptLoss", NodeActions::acceptLoss)));

  private static final Map<String, Map<String, Action>> BY_SERVICE =
      Map.of(
          SQS_SERVICE,
          SQS,
          Identity.SERVICE,
          STS,
          SnsActions.SERVICE,
          SnsActions.ALL,
          ADMIN_SERVICE,
          ADMIN);

  private Actions() {}

  /** All that a node serves, those of the data path too, such as {@code AmazonSQS.SendMessage}. */
  public static List<String> targets() {
    var targets = new ArrayList<String>();
    for (var type : MessageActionType.values()) targets.add(type.target.toString());
    BY_SERVICE.forEach(
        (service, all) -> all.keySet().forEach(name -> targets.add(service + "." + name)));
    return targets;
  }

  static Action find(String service, String name, boolean signedByAdmin) {
    var action = BY_SERVICE.getOrDefault(service, Map.of()).get(name);
    if (action == null)
      throw SqsError.INVALID_ACTION.because(
          service.equals(SnsActions.SERVICE)
              ? "There is no action " + name + ". " + SnsErrors.QUEUES_ONLY
              : "The action " + name + " is not valid for this endpoint.");
    if (service.equals(ADMIN_SERVICE) != signedByAdmin) throw wrongKindOfKey();
    return action;
  }

  static SqsException wrongKindOfKey() {
    return SqsError.ACCESS_DENIED.because(
        "Admin actions need the admin key, and queues need a tenant's key.");
  }

  private static Map.Entry<String, Action> named(String name, Action action) {
    return Map.entry(name, action);
  }

  static Map.Entry<String, Action> listing(Map.Entry<String, Action> action) {
    return named(
        action.getKey(),
        exchange -> exchange.reserve(PAGE_BYTES).thenCompose(_ -> action.getValue().run(exchange)));
  }

  private static Map.Entry<String, Action> onQueue(
      String name, Permission permission, Function<Exchange, OnRoute<Result>> reader) {
    return named(
        name,
        exchange ->
            Routes.shared(exchange, exchange.queueName(), permission, reader.apply(exchange)));
  }
}
