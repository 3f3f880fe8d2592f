package com.tidewell.tideq.cluster;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Queues;
import com.tidewell.tideq.api.Redrive;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.retry.TaskRequest;
import com.tidewell.tideq.wide.WideCalls;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The calls on a queue's move tasks, as the gateway of one node makes them. */
public record TestTasks(TestCluster cluster, int node, Queue queue) {
  public static CompletableFuture<Reply.Started> start(
      Queues via, Queue queue, TaskRequest request, @Nullable Queue target, int perSecond) {
    var parts = queue.parts();
    var destination = target == null ? null : target.parts().getFirst();
    return WideCalls.onEach(via, queue, parts.subList(1, parts.size()), new Call.Measure())
        .thenCompose(others ->
            via.call(
                queue,
                parts.getFirst(),
                new Call.StartTask(request, destination, "", perSecond, others, true)));
  }

  @CanIgnoreReturnValue
  public Reply.Started.Decision start(TaskRequest request, @Nullable Queue target, int perSecond) {
    return cluster
        .<Reply.Started>on(node, each -> start(each.queues(), queue, request, target, perSecond))
        .decision();
  }

  @CanIgnoreReturnValue
  public Reply.Started.Decision start(long id, @Nullable Queue target, int perSecond) {
    return start(new TaskRequest(id), target, perSecond);
  }

  public List<Redrive> list() {
    return cluster.finish(cluster.call(node, queue, new Call.ListRedrives())).tasks();
  }

  public Redrive latest() {
    return list().getFirst();
  }

  @CanIgnoreReturnValue
  public Redrive cancel(long id) {
    return cluster
        .finish(cluster.call(node, queue, new Call.CancelRedrive(id)))
        .find(id)
        .orElseThrow();
  }
}
