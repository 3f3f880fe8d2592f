package com.tidewell.tideq.gateway.actions;

import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.base.CharMatcher;
import com.tidewell.tideq.api.Admin;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.CallStamp;
import com.tidewell.tideq.api.Directory;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Queues;
import com.tidewell.tideq.api.Receipt;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.RefusedException;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.WidePolls;
import com.tidewell.tideq.base.CallLimits;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.gateway.auth.Signature;
import com.tidewell.tideq.gateway.http.AnswerCharge;
import com.tidewell.tideq.gateway.http.Header;
import com.tidewell.tideq.gateway.http.HttpCall;
import com.tidewell.tideq.gateway.message.Invocation;
import com.tidewell.tideq.gateway.settings.Limits;
import com.tidewell.tideq.gateway.settings.QueueName;
import com.tidewell.tideq.gateway.tenancy.Caller;
import com.tidewell.tideq.gateway.tenancy.Pass;
import com.tidewell.tideq.gateway.wire.ApiRequest;
import com.tidewell.tideq.gateway.wire.Params;
import com.tidewell.tideq.gateway.wire.Protocol;
import com.tidewell.tideq.gateway.wire.Result;
import com.tidewell.tideq.gateway.wire.SqsError;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One authenticated request, and its way to the cluster. */
public final class Exchange implements Queues {
  private static final Pattern HOST = Pattern.compile("[\\w.:\\[\\]-]{1,300}");

  /** An operator names a node's endpoint freely, and this is what fits a header. */
  private static final int MAX_ENDPOINT_CHARS = 128;

  private static final CharMatcher VISIBLE = CharMatcher.inRange('!', '~');

  private final Context context;
  private final HttpCall http;
  private final Outcome outcome;

  @SuppressWarnings("NullAway.Init")
  private ApiRequest request;

  private Result result = Result.NONE;
  private final Pass pass;
  private long account;
  private final Signature signature;
  private long startMillis;
  private final Attempts attempts = new Attempts();
  private @Nullable Invocation invocation;
  private @Nullable Queue called;

  public Exchange(Context context, HttpCall http, Pass pass, Signature signature, Outcome outcome) {
    this.context = context;
    this.http = http;
    this.pass = pass;
    this.signature = signature;
    this.outcome = outcome;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The last stage handles every failure.
  public void start(long arrivedMillis) {
    http.forgoReuse();
    startMillis = arrivedMillis;
    account = pass.caller().account();
    CompletableFuture<Result> running;
    try {
      request = protocol().parse(http);
      checkAge();
      running = Actions.find(request, pass.caller().isAdmin()).run(this);
    } catch (RuntimeException | Error e) {
      outcome.fail(e, false);
      return;
    }
    running.whenComplete((made, failure) -> {
      result = made;
      if (failure == null) outcome.succeed();
      else outcome.fail(failure, true);
    });
  }

  public void encode(Encoder out) {
    protocol().writeResult(out, action(), result, http.id());
  }

  public Kind kind() {
    return switch (action()) {
      case "SendMessage", "SendMessageBatch" -> Kind.SEND;
      case "ReceiveMessage" -> Kind.RECEIVE;
      case "DeleteMessage", "DeleteMessageBatch" -> Kind.DELETE;
      case "ChangeMessageVisibility", "ChangeMessageVisibilityBatch" -> Kind.CHANGE_VISIBILITY;
      default -> Kind.OTHER;
    };
  }

  Context context() {
    return context;
  }

  /** Throws if the request is too old to begin a job. */
  Directory directory() {
    checkAge();
    return context.backend().directory().pinning(http.heldBytes());
  }

  /** The route, if this node's copy gives it at once. */
  @Nullable Queue knownQueue(QueueName name) {
    return context.backend().directory().known(name.account(), name.name());
  }

  Admin admin() {
    return context.backend().admin();
  }

  String action() {
    return request.action();
  }

  Params params() {
    return request.params();
  }

  Caller caller() {
    return pass.caller();
  }

  String requestId() {
    return http.id();
  }

  String path() {
    return http.path();
  }

  /** Throws if the key is limited to queues with other names. */
  void checkPrefix(QueueName name) {
    var scope = caller().scope();
    if (!scope.covers(name.name())) {
      throw SqsError.ACCESS_DENIED.because(
          "This key is limited to queues whose names start with " + scope.prefix());
    }
  }

  /** The caller's. */
  long account() {
    return account;
  }

  /** The region that the caller signed for, which the ARNs in its answer show. */
  String region() {
    return signature.region();
  }

  /** For an action that may outlast the minute that a connection waits for an answer. */
  void extendDeadline(long millis) {
    http.extendDeadline(millis);
  }

  /** Throws if the key has stopped working since the call began. */
  void checkStanding() {
    pass.checkStanding();
  }

  /** Goes on once this node's copy of the catalog is current, and the key still works in it. */
  CompletableFuture<?> confirmStanding() {
    return context.backend().tenants().awaitCurrent(http.heldBytes()).thenRun(pass::checkStanding);
  }

  long wallSeconds() {
    return context.backend().loop().wallMillis() / 1000;
  }

  long elapsedMillis() {
    return context.backend().loop().nowMillis() - startMillis;
  }

  /** Throws if another attempt's effect may have been forgotten since the request arrived. */
  public void checkAge() {
    if (context
        .backend()
        .loop()
        .clusterClock()
        .isOlderThan(arrivedMillis(), CallLimits.LIFE_MILLIS))
      throw SqsError.UNAVAILABLE.because(
          "The call may have waited too long in this node. Try again.");
  }

  /** The wait that a receive has asked for does not count toward its age. */
  private long arrivedMillis() {
    long mostWaitMillis = action().equals("ReceiveMessage") ? 1000L * Limits.MAX_WAIT_SECONDS : 0;
    return http.arrivedMillis()
        + (mostWaitMillis == 0 ? 0 : Math.min(elapsedMillis(), mostWaitMillis));
  }

  Attempts attempts() {
    return attempts;
  }

  /** Whether an attempt at this call, the client's or this node's, may have changed something. */
  public boolean mayHaveActed() {
    boolean onlyLooks = action().startsWith("Get") || action().startsWith("List");
    return !onlyLooks && (attempts.areInDoubt() || invocation().isRetry());
  }

  Invocation invocation() {
    if (invocation == null) {
      invocation =
          Invocation.of(
              http.headers(), account, signature.signedSeconds(), context.keys().nextRequest());
    }
    return invocation;
  }

  /** For a change of the catalog, with what it names. */
  CallStamp stamp(String name, String details) {
    return context.keys().change(invocation(), action(), name, details);
  }

  /** The queue that the request names, by a parameter or else by its path. */
  QueueName queueName() {
    boolean byPath = !params().has("QueueUrl") && http.path().length() > 1;
    return QueueName.fromUrl(byPath ? http.path() : params().text("QueueUrl"), account);
  }

  /** For what only an owner may do. To others the queue does not exist. */
  QueueName ownQueueName() {
    var name = queueName();
    if (name.account() != account) throw QueueName.notFound();
    checkPrefix(name);
    return name;
  }

  /** What queue URLs start with. */
  String baseUrl() {
    if (context.publicUrl() != null) return context.publicUrl();
    String host = http.headers().get(Header.HOST);
    if (!HOST.matcher(host).matches())
      throw SqsError.INVALID_ADDRESS.because("The Host header is not valid.");
    return (http.isEncrypted() ? "https://" : "http://") + host;
  }

  Protocol protocol() {
    return Protocol.of(http.headers());
  }

  AnswerCharge answerCharge() {
    return http.answer();
  }

  /** Goes on once the node has that much more room for the answer. */
  CompletableFuture<?> reserve(long bytes) {
    var reserved = context.answerLine().reserve(http, bytes);
    if (!reserved.isDone()) pass.parks();
    return reserved.thenAccept(hasRoom -> {
      if (!hasRoom) {
        throw SqsError.UNAVAILABLE.because(
            "The tenant has its share of the node's memory in answers that are not yet read. Try again shortly.");
      }
      pass.checkStanding();
    });
  }

  @Override
  @SuppressWarnings("unchecked") // A fetch's reply is its messages.
  public <R extends Reply> CompletableFuture<R> call(Queue queue, Part part, Call<R> call) {
    return call instanceof Call.Fetch fetch
        ? (CompletableFuture<R>) Fetching.run(this, queue, part, fetch)
        : ask(queue, part, call);
  }

  /** Starts nothing for a client that has gone: it may have retried long ago. */
  <R extends Reply> CompletableFuture<R> ask(Queue queue, Part part, Call<R> call) {
    if (http.isAbandoned()) return failedFuture(new RefusedException(Refusal.UNAVAILABLE));
    if (call instanceof Call.Send && pass.isFull(queue.account())) {
      return failedFuture(
          SqsError.OVER_LIMIT.because(
              "The queue's owner has reached its quota of stored bytes. Receives and deletes still work."));
    }
    if (call instanceof Call.Receive poll && poll.waitMillis() > 0 && !http.tryPark()) {
      return failedFuture(
          SqsError.UNAVAILABLE.because(
              "The tenant has its share of the node's memory in long polls. Try again shortly."));
    }
    pass.reachesShard();
    called = queue;

    var queues = context.backend().queues().signedBy(caller().keyId());
    var reply =
        attempts.watch(
            queue, call, queues.call(queue, part, call, arrivedMillis(), http.heldBytes()));

    if (!(call instanceof Call.Receive receive)) return reply;
    http.onAbandon(() -> reply.cancel(false));
    if (receive.waitMillis() == 0) return reply;
    pass.parks();
    return whileKeyWorks(reply)
        .thenApply(answer -> {
          if (!pass.isInGoodStanding()) handBack(queue, part, (Reply.Messages) answer);
          pass.checkStanding();
          return answer;
        });
  }

  /** Ends the wait, with the key's own error, if the key stops working. */
  private <T> CompletableFuture<T> whileKeyWorks(CompletableFuture<T> wait) {
    if (wait.isDone()) return wait;
    pass.onLosingStanding(() -> wait.cancel(false));
    return wait.exceptionallyCompose(failure -> {
      if (wait.isCancelled()) pass.checkStanding();
      return failedFuture(failure);
    });
  }

  /** For messages that were claimed just as their key stopped working. */
  private void handBack(Queue queue, Part part, Reply.Messages claimed) {
    var changes =
        claimed.messages().stream()
            .map(message -> new Call.Change(new Receipt(message.sequence(), message.claim()), 0))
            .toList();
    if (changes.isEmpty()) return;
    // Their receive counts have risen, so the answer cannot be a refusal.
    attempts.markInDoubt();
    var _ = context.backend().queues().call(queue, part, new Call.ChangeVisibility(changes));
  }

  /**
   * Where the client would spare a hop by sending its next call on this queue. Behind a public URL
   * the nodes' own addresses are none of its business.
   */
  public @Nullable String nearerEndpoint() {
    return called == null || called.parts().size() > 1 || context.publicUrl() != null
        ? null
        : context
            .backend()
            .queues()
            .forwardsTo(called.parts().getFirst())
            .filter(url -> url.length() <= MAX_ENDPOINT_CHARS && VISIBLE.matchesAllOf(url))
            .orElse(null);
  }

  /** Waits for a turn at some part of a wide queue, for no longer than the client does. */
  CompletableFuture<Optional<WidePolls.Turn>> awaitTurn(Queue queue, int waitMillis) {
    if (http.isAbandoned()) return failedFuture(new RefusedException(Refusal.UNAVAILABLE));
    var turn = context.widePolls().await(queue, waitMillis);
    http.onAbandon(() -> turn.cancel(false));
    return whileKeyWorks(turn);
  }

  /** Gives an answer that was made from the route alone, once a quorum has confirmed the route. */
  <T> CompletableFuture<T> confirmed(Queue queue, T answer) {
    return call(queue, queue.parts().getFirst(), new Call.Check()).thenApply(_ -> answer);
  }
}
