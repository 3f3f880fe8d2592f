package com.tidewell.tideq.cluster.directory;

import com.tidewell.tideq.api.BackupPage;
import com.tidewell.tideq.api.Backups;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.QueueSettings;
import com.tidewell.tideq.api.RefusedException;
import com.tidewell.tideq.api.RejectedException;
import com.tidewell.tideq.api.Rules;
import com.tidewell.tideq.api.Tenant;
import com.tidewell.tideq.api.TenantKey;
import com.tidewell.tideq.api.topic.QueueLink;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.cluster.catalog.Catalog;
import com.tidewell.tideq.cluster.catalog.Edit;
import com.tidewell.tideq.cluster.catalog.QueueEntry;
import com.tidewell.tideq.cluster.catalog.QueueName;
import com.tidewell.tideq.cluster.catalog.Tables;
import com.tidewell.tideq.cluster.rpc.Job;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Backups of the catalog, for one loop. */
final class LaneBackups implements Backups {
  private static final long SYNC_MILLIS = 3_000;

  private final Loop loop;
  private final Catalog catalog;
  private final Tables tables;

  private final QueueChanges changes;
  private final BackupReader reader;

  LaneBackups(Loop loop, Catalog catalog, QueueChanges changes) {
    this.loop = loop;
    this.catalog = catalog;
    this.tables = catalog.tables();

    this.changes = changes;
    reader = new BackupReader(catalog);
  }

  @Override
  public CompletableFuture<Saved> save(Cursor after) {
    if (!after.equals(Cursor.START)) {
      return Job.start(
          loop,
          job ->
              catalog.syncUnless(
                  job,
                  () -> catalog.copyRevision() >= after.revision(),
                  _ -> job.succeed(reader.read(after, false))));
    }
    return Job.<Boolean>start(loop, SYNC_MILLIS, job -> catalog.sync(job, () -> job.succeed(true)))
        .handle((_, failure) -> reader.read(after, failure != null));
  }

  @Override
  public CompletableFuture<List<Outcome>> restore(
      BackupPage page, boolean rehearsal, Screen screen) {
    CompletableFuture<Boolean> prepared =
        Job.start(
            loop,
            job -> {
              if (rehearsal) catalog.sync(job, () -> job.succeed(true));
              else catalog.leapBeyond(job, page.revision(), () -> job.succeed(true));
            });
    return prepared.thenCompose(_ -> {
      var outcomes = new ArrayList<CompletableFuture<Outcome>>();
      for (var saved : page.tenants())
        outcomes.add(
            attempt(saved.tenant().name(), "", job -> restore(job, saved, rehearsal, screen)));
      for (var saved : page.queues())
        outcomes.add(
            attempt(
                saved.tenant(),
                saved.queue().name(),
                job -> restore(job, saved, rehearsal, screen)));
      return CompletableFuture.allOf(outcomes.toArray(CompletableFuture<?>[]::new))
          .thenApply(_ -> outcomes.stream().map(CompletableFuture::join).toList());
    });
  }

  private record Verdict(Result result, String remark) {}

  /** One entry's failure is its outcome, and does not stop the others. */
  private CompletableFuture<Outcome> attempt(
      String tenant, String queue, Consumer<Job<Verdict>> step) {
    return Job.start(loop, step)
        .exceptionally(failure -> new Verdict(Result.NOT_RESTORED, reason(failure)))
        .thenApply(verdict -> new Outcome(tenant, queue, verdict.result, verdict.remark));
  }

  private static String reason(Throwable failure) {
    if (!(failure instanceof RefusedException refused)) return String.valueOf(failure.getMessage());
    return switch (refused.refusal()) {
      case TOO_MANY_QUEUES -> "Its tenant has reached its quota of queues.";
      case CATALOG_FULL -> "The catalog has no room for it. Raise memoryMb on every node.";
      default -> "The cluster did not answer in time. Restore again.";
    };
  }

  private void restore(
      Job<Verdict> job, BackupPage.SavedTenant saved, boolean rehearsal, Screen screen) {
    long asOf = catalog.revision();
    var tenant = saved.tenant();
    // No backup knows of a later revocation, so someone must look before its keys work again.
    var restored = new Verdict(Result.RESTORED, "It is suspended. Check its keys, and resume it.");
    if (isPresent(tenant.name(), tenant.account())) {
      job.succeed(new Verdict(Result.PRESENT, missingKeys(saved)));
      return;
    }
    var legacy =
        Legacies.of(tenant, tables, settings -> screen.favours(settings, tenant.account()));
    if (!isFree(tenant.name(), tenant.account())) {
      job.reject("Another tenant has its name or its account.");
    } else if (legacy.isPresent()) {
      job.reject("%s", legacy.get());
    } else if (rehearsal) {
      job.succeed(restored);
    } else {
      var edits = new ArrayList<Edit>();
      edits.add(tables.tenants.put(tenant.name(), tenant.account()));
      edits.add(
          tables.accounts.put(
              tenant.account(), tenant.withFull(false).with(Tenant.State.SUSPENDED)));
      saved.keys().forEach(key -> edits.add(tables.keys.put(key.id(), key)));
      catalog.write(
          job,
          asOf,
          edits,
          _ -> {
            if (isPresent(tenant.name(), tenant.account())) job.succeed(restored);
            else restore(job, saved, false, screen);
          });
    }
  }

  private String missingKeys(BackupPage.SavedTenant saved) {
    var ids =
        saved.keys().stream().map(TenantKey::id).filter(id -> tables.keys.get(id) == null).toList();
    return ids.isEmpty() ? "" : "These keys stay revoked: " + String.join(", ", ids) + ".";
  }

  private void restore(
      Job<Verdict> job, BackupPage.SavedQueue saved, boolean rehearsal, Screen screen) {
    var queue = saved.queue();
    var name = QueueName.of(queue);
    var known = tables.queues.get(name);
    boolean hasOwner = isPresent(saved.tenant(), queue.account());
    if (!hasOwner && !(rehearsal && isFree(saved.tenant(), queue.account()))) {
      job.reject("Its tenant was not restored.");
    } else if (hasOwner && known != null && known.phase() != QueueEntry.Phase.DELETING) {
      job.succeed(new Verdict(Result.PRESENT, changesSince(queue, known.queue())));
    } else {
      create(job, queue, rehearsal, screen);
    }
  }

  private void create(Job<Verdict> job, Queue queue, boolean rehearsal, Screen screen) {
    Screened admitted;
    try {
      admitted = screen.admit(queue, account -> Optional.ofNullable(tables.accounts.get(account)));
    } catch (RejectedException refused) {
      job.fail(refused);
      return;
    }
    var restored = new Verdict(Result.RESTORED, admitted.remark());
    if (rehearsal) {
      job.succeed(restored);
    } else {
      var name = QueueName.of(queue);
      var _ =
          Job.<Queue>start(
                  loop, creation -> changes.create(creation, name, detached(admitted.settings())))
              .whenComplete((_, failure) -> {
                if (failure instanceof RuntimeException refused) job.fail(refused);
                else job.succeed(restored);
              });
    }
  }

  private static String changesSince(Queue saved, Queue now) {
    return detached(saved.settings()).equals(detached(now.settings()))
        ? ""
        : "Its settings differ from the backup's, and were kept.";
  }

  /**
   * A subject from the backup means nothing here, or another tenant's queue. The name is enough.
   */
  private static QueueSettings detached(QueueSettings settings) {
    var rule = settings.rules().deadLetter();
    return settings.with(draft -> {
      if (rule != null)
        draft.deadLetter = new Rules.DeadLetter(Part.NOWHERE, rule.maxReceiveCount());
      QueueLink.in(settings).forEach(link -> link.broken().putInto(draft));
    });
  }

  private boolean isPresent(String tenant, long account) {
    return Objects.equals(tables.tenants.get(tenant), account);
  }

  private boolean isFree(String tenant, long account) {
    var known = tables.accounts.get(account);
    return tables.tenants.get(tenant) == null
        && (known == null || known.state() == Tenant.State.REMOVED);
  }
}
