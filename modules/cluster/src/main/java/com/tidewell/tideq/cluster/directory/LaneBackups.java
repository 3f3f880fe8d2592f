package com.tidewell.tideq.cluster.directory;

import com.google.common.collect.Maps;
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
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** Backups of the catalog, for one loop. */
final class LaneBackups implements Backups {
  private static final long SYNC_MILLIS = 3_000;
  private static final int PAGE_HOURS = 8_000;

  private final Loop loop;
  private final Catalog catalog;
  private final Tables tables;

  private final QueueChanges changes;
  private final BackupReader reader;
  private final UsageRows usage;

  LaneBackups(Loop loop, Catalog catalog, QueueChanges changes) {
    this.loop = loop;
    this.catalog = catalog;
    this.tables = catalog.tables();

    this.changes = changes;
    reader = new BackupReader(catalog);
    usage = new UsageRows(catalog);
  }

  @Override
  public CompletableFuture<Saved> save(Cursor after) {
    return read(after)
        .thenCompose(saved -> Job.start(loop, job -> addUsage(job, saved, new ArrayList<>(), 0)));
  }

  /** It ends the page early once that has about as many bytes as one of queues may. */
  private void addUsage(Job<Saved> job, Saved saved, List<BackupPage.SavedTenant> done, int hours) {
    var page = saved.page();
    boolean isWhole = done.size() == page.tenants().size();
    if (isWhole || hours >= PAGE_HOURS) {
      var next =
          isWhole
              ? saved.next()
              : new Cursor(page.revision(), done.getLast().tenant().account(), null);
      job.succeed(
          new Saved(
              new BackupPage(page.revision(), done, page.queues(), page.place(), page.masterKeys()),
              next,
              saved.stale()));
      return;
    }
    var each = page.tenants().get(done.size());
    catalog.atHome(
        job,
        () -> {
          var rows =
              usage.of(each.tenant().account()).stream()
                  .filter(row -> row.tenant().equals(each.tenant().name()))
                  .toList();
          job.resume(() -> {
            done.add(new BackupPage.SavedTenant(each.tenant(), each.keys(), rows));
            addUsage(job, saved, done, hours + rows.size());
          });
        });
  }

  private CompletableFuture<Saved> read(Cursor after) {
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
              else catalog.leapBeyond(job, page.revision(), () -> restoreMasterKeys(job, page));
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

  /** They come before the tenants, so that no node takes a send under an earlier key. */
  private void restoreMasterKeys(Job<Boolean> job, BackupPage page) {
    long asOf = catalog.revision();
    var missing = Maps.filterKeys(page.masterKeys(), alias -> tables.masterKeys.get(alias) == null);
    var edits = tables.masterKeys.putAll(missing);
    if (edits.isEmpty()) job.succeed(true);
    else catalog.write(job, asOf, edits, _ -> restoreMasterKeys(job, page));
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
      var present = new Verdict(Result.PRESENT, missingKeys(saved));
      if (rehearsal) job.succeed(present);
      else restoreUsage(job, saved, present);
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
      new UsageRows(catalog)
          .handOver(
              job,
              tenant,
              closings -> {
                var edits = new ArrayList<>(closings);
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
                      if (isPresent(tenant.name(), tenant.account()))
                        restoreUsage(job, saved, restored);
                      else restore(job, saved, false, screen);
                    });
              });
    }
  }

  private void restoreUsage(Job<Verdict> job, BackupPage.SavedTenant saved, Verdict verdict) {
    if (saved.usage().isEmpty()) {
      job.succeed(verdict);
      return;
    }
    catalog.atHome(
        job,
        () -> {
          long asOf = catalog.revision();
          var edits = usage.raising(saved.tenant(), saved.usage());
          if (edits.isEmpty()) job.resume(() -> job.succeed(verdict));
          else catalog.write(job, asOf, edits, _ -> restoreUsage(job, saved, verdict));
        });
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
      return;
    }
    try {
      if (hasOwner && known != null && known.phase() != QueueEntry.Phase.DELETING)
        complete(job, queue, known.queue(), rehearsal, screen);
      else create(job, queue, rehearsal, screen);
    } catch (RejectedException refused) {
      job.fail(refused);
    }
  }

  private void create(Job<Verdict> job, Queue saved, boolean rehearsal, Screen screen) {
    var admitted = screen.admit(saved, tables.accounts.sorted());
    long modifiedSeconds = Math.min(saved.modifiedSeconds(), loop.wallMillis() / 1000 - 1);
    write(
        job,
        admitted,
        rehearsal,
        creation ->
            changes.restore(
                creation, QueueName.of(saved), detached(admitted.settings()), modifiedSeconds));
  }

  /** Gives a queue the grants and subscriptions that an earlier restore left out. */
  private void complete(
      Job<Verdict> job, Queue saved, Queue present, boolean rehearsal, Screen screen) {
    var original = saved.withSettings(detached(saved.settings()), saved.modifiedSeconds());
    var admitted =
        isAsRestored(saved, present)
            ? screen
                .readmit(original, detached(present.settings()), tables.accounts.sorted())
                .orElse(null)
            : null;
    if (admitted == null) {
      job.succeed(new Verdict(Result.PRESENT, changesSince(saved, present)));
      return;
    }
    var name = QueueName.of(saved);
    UnaryOperator<QueueSettings> share =
        current -> {
          var now = tables.queues.get(name);
          if (now == null || now.queue().id() != present.id() || !isAsRestored(saved, now.queue()))
            throw new RejectedException("It was changed meanwhile. Check its policy.");
          return current.with(draft -> {
            draft.documents.putAll(admitted.settings().documents());
            QueueLink.in(current).forEach(link -> link.putInto(draft));
          });
        };
    write(job, admitted, rehearsal, change -> changes.update(change, name, share));
  }

  /**
   * Only a restored queue has settings that are older than itself, and any change by its owner ends
   * that. So a grant that it lacks was not withdrawn from this queue.
   */
  private static boolean isAsRestored(Queue saved, Queue present) {
    return present.modifiedSeconds() < present.createdSeconds()
        && present.modifiedSeconds() <= saved.modifiedSeconds()
        && !present.owner().equals(saved.owner());
  }

  private void write(
      Job<Verdict> job, Screened admitted, boolean rehearsal, Consumer<Job<Queue>> change) {
    var restored = new Verdict(Result.RESTORED, admitted.remark());
    if (rehearsal) {
      job.succeed(restored);
      return;
    }
    var _ =
        Job.<Queue>start(
                loop, step -> reserve(step, admitted.partners(), () -> change.accept(step)))
            .whenComplete((_, failure) -> {
              if (failure instanceof RuntimeException refused) job.fail(refused);
              else job.succeed(restored);
            });
  }

  /** A partner that is unknown here counts as removed, so that {@link Legacies} guards its ID. */
  private void reserve(Job<?> job, List<Tenant> partners, Runnable next) {
    long asOf = catalog.revision();
    var edits = new ArrayList<Edit>();
    for (var partner : partners) {
      var holder = tables.accounts.get(partner.account());
      if (holder == null) {
        edits.add(tables.accounts.put(partner.account(), partner.with(Tenant.State.REMOVED)));
      } else if (!holder.name().equals(partner.name())) {
        job.reject(
            "Another tenant has taken the ID of its partner %s. Restore again.", partner.name());
        return;
      }
    }
    if (edits.isEmpty()) next.run();
    else catalog.write(job, asOf, edits, _ -> reserve(job, partners, next));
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
