package com.tidewell.tideq.transport;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.Greeter.Meeting;
import com.tidewell.tideq.base.MalformedException;
import com.tidewell.tideq.base.Ports;
import io.netty.channel.Channel;
import io.netty.channel.ConnectTimeoutException;
import java.net.InetSocketAddress;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * The sending end of a link. It dials when it has something to send, drops what it cannot send, and
 * hangs up when it has long had nothing.
 *
 * <p>It shares a connection with the peer's, so that TCP's acknowledgements ride on batches and
 * cost no packets of their own. If both ends have dialled, the lower ID's is kept.
 */
final class OutboundLink {
  private static final long NEVER = Long.MIN_VALUE / 2;
  private static final int LOOKS_TO_BE_IDLE = 4;

  private record Open(Channel channel, LinkHandler handler, Meeting meeting) {}

  private final Mesh mesh;
  private final Outbox outbox;
  private final LoopThread thread;
  private final int peer;
  private final LinkKind kind;

  private final Encoder batch;
  private final AtomicBoolean connectDue = new AtomicBoolean();

  /** Whether the outbox has it among the links that are to depart, and since when. */
  private boolean booked;

  private long bookedNanos;
  private boolean hasOnlyCalls;

  /** The last batch's size, which spares the next the copies of growing. */
  private int usualBytes;

  /** Whether the socket did not take the last frame whole. Until then nothing is unsent. */
  private volatile boolean backedUp;

  private @Nullable Channel channel;

  /** Present once the greetings are done. */
  private volatile @Nullable Open open;

  /** While the link is being opened, one batch waits for it. */
  private volatile boolean fullWhileOpening;

  private boolean usedLately;
  private long dialledMillis = NEVER;

  OutboundLink(Mesh mesh, Outbox outbox, int peer, LinkKind kind) {
    this.mesh = mesh;
    this.outbox = outbox;
    this.peer = peer;
    this.kind = kind;
    thread = outbox.thread();
    batch = new Encoder(outbox.arrays());
  }

  /** The only one that may use it, unless a method says otherwise. */
  LoopThread thread() {
    return thread;
  }

  void send(int port, Encodable message) {
    if (channel == null) dial(/* isAwaited= */ Ports.isForQuestions(port));
    if (channel == null || fullWhileOpening || mesh.unsent().isFull(unsentBytes())) return;
    if (batch.size() == 0) batch.reserve(usualBytes);
    Batch.add(batch, port, message);
    if (!booked) {
      booked = true;
      bookedNanos = System.nanoTime();
      hasOnlyCalls = kind == LinkKind.BULK;
      outbox.book(this);
    }
    hasOnlyCalls &= Ports.isForCalls(port);
    if (batch.size() >= Batch.FULL_BYTES) {
      if (open == null) fullWhileOpening = true;
      flush();
    }
  }

  /** Replication and urgent messages never wait beyond their turn. */
  boolean mayWait(long nowNanos, long holdNanos) {
    return hasOnlyCalls && nowNanos - bookedNanos < holdNanos;
  }

  void depart() {
    booked = false;
    flush();
  }

  /** Safe for any thread. */
  void connectSoon() {
    if (connectDue.get() || connectDue.getAndSet(true)) return;
    thread.execute(() -> {
      if (channel == null) dial(/* isAwaited= */ false);
      thread.schedule(RedialPace.LEAST_MILLIS, () -> connectDue.set(false));
    });
  }

  /** Safe for any thread. */
  boolean isOpen() {
    return open != null;
  }

  /** Safe for any thread. */
  boolean isCongested() {
    return fullWhileOpening || mesh.unsent().isCongested(unsentBytes());
  }

  LinkKind kind() {
    return kind;
  }

  /** Takes a connection that the peer has dialled, unless its own is open and the one to keep. */
  void offer(Channel accepted, LinkHandler handler, Meeting meeting) {
    if (meeting.isStale() || handler.isParted() || (open != null && mesh.self() < peer)) return;
    var replaced = open;
    if (replaced != null) replaced.handler().part(replaced.channel());
    Sockets.limitRetransmissions(accepted);
    channel = accepted;
    accepted.closeFuture().addListener(_ -> forget(accepted));
    begin(new Open(accepted, handler, meeting));
  }

  private long unsentBytes() {
    var link = backedUp ? open : null;
    return link == null ? 0 : UnsentBudget.bytesOf(link.channel());
  }

  private void begin(Open link) {
    open = link;
    fullWhileOpening = false;
    // Only a failed dial is worth a pause, in which messages are dropped.
    dialledMillis = NEVER;
    redialPace().met();
    flush();
  }

  private void flush() {
    var link = open;
    if (link == null || batch.size() == 0) return;
    // Taken first, so that the stamp of a new run never goes out in the name of the old one.
    long stamp = mesh.greeter().stamp();
    if (link.meeting().isStale() || link.handler().isParted()) {
      hangUp(link.channel(), link.handler());
      return;
    }
    usedLately = true;
    Batch.finish(batch, stamp, mesh.group().linkThreads(), mesh.group().clusterClock().reading());
    link.handler().write(link.channel(), batch);
    usualBytes = Math.min(batch.size(), Batch.FULL_BYTES);
    batch.release();
    boolean isBackedUp = UnsentBudget.bytesOf(link.channel()) > 0;
    if (backedUp != isBackedUp) backedUp = isBackedUp;
  }

  /** Only a refused dial tells whoever awaits an answer that none will come. */
  private void dial(boolean isAwaited) {
    long nowMillis = MovableLoop.uptimeMillis();
    long pauseMillis = isAwaited ? RedialPace.LEAST_MILLIS : redialPace().pauseMillis(nowMillis);
    if (nowMillis - dialledMillis < pauseMillis) return;
    dialledMillis = nowMillis;
    var address = addressChoice().among(mesh.addresses(peer));
    if (address == null) return;
    var dialled = mesh.newDialler(address);
    if (dialled == null) return;
    channel = dialled;
    if (kind == LinkKind.BULK) LinkHandler.expectBatches(dialled);
    var answers = new Answers(address);
    dialled.pipeline().addLast(answers);
    answers.settle(
        dialled,
        outbox,
        () -> {
          dialled.closeFuture().addListener(_ -> forget(dialled));
          dialled.closeFuture().addListener(_ -> answers.noteIfMissed());
          dialled.connect(address).addListener(done -> connected(dialled, answers, done.cause()));
        });
  }

  private void connected(Channel dialled, Answers answers, @Nullable Throwable failure) {
    if (failure == null) {
      answers.challenge(dialled);
      return;
    }
    LinkHandler.close(dialled);
    if (failure instanceof ConnectTimeoutException || !addressChoice().isLastHope(answers.address))
      return;
    redialPace().refused(MovableLoop.uptimeMillis());
    mesh.switchboard().linkLost(peer);
  }

  private RedialPace redialPace() {
    return mesh.peer(peer).redialPace();
  }

  private AddressChoice addressChoice() {
    return mesh.peer(peer).addressChoice();
  }

  private void hangUp(Channel ended, LinkHandler handler) {
    forget(ended);
    handler.part(ended);
  }

  private void forget(Channel ended) {
    if (!ended.equals(channel)) return;
    channel = null;
    open = null;
    fullWhileOpening = false;
    batch.release();
  }

  /** What the peer sends on a connection that this end has dialled. */
  private final class Answers extends LinkHandler {
    private final InetSocketAddress address;
    private Bytes said = Bytes.EMPTY;
    private boolean heardPeer;

    /** Present once our greeter has dealt with the peer's greeting. */
    private @Nullable Meeting meeting;

    Answers(InetSocketAddress address) {
      super(mesh, outbox, LinkSecurity.End.DIALLER);
      this.address = address;
    }

    void noteIfMissed() {
      if (!heardPeer) addressChoice().missed(address);
    }

    @Override
    void onChallenge(Channel answered) {
      var own = mesh.hello(peer, thread.index(), kind);
      said = own.greeting();
      sayHello(answered, own);
    }

    @Override
    void onHello(Channel answered, Hello hello) {
      if (hello.from() != peer)
        throw new MalformedException("node " + hello.from() + " answers for node " + peer);
      heardPeer = true;
      addressChoice().answered(address);
      mesh.peer(peer).callBack().reached(peersProcess());
      thread.guard(() -> {
        var met = mesh.greeter().meet(peer, said, hello.greeting());
        mesh.greeter()
            .greeted(peer, hello.greeting(), () -> thread.execute(() -> greeted(answered, met)));
      });
    }

    @Override
    void onFrame(Channel answered, Hello hello, Decoder frame) {
      if (meeting == null) throw new MalformedException("messages out of turn");
      usedLately = true;
      deliver(answered, peer, meeting, frame);
    }

    private void greeted(Channel answered, Meeting met) {
      if (!answered.equals(channel)) {
        part(answered);
        return;
      }
      meeting = met;
      begin(new Open(answered, this, met));
      watchForIdleness(answered, 0);
    }

    /** Looks now and then, which spares each send a reading of the clock. */
    private void watchForIdleness(Channel answered, int idleLooks) {
      if (idleLooks == LOOKS_TO_BE_IDLE) {
        hangUp(answered, this);
        return;
      }
      usedLately = false;
      thread.schedule(
          mesh.idleMillis() / LOOKS_TO_BE_IDLE,
          () -> {
            if (!answered.equals(channel)) return;
            boolean busy = usedLately || batch.size() > 0 || unsentBytes() > 0;
            watchForIdleness(answered, busy ? 0 : idleLooks + 1);
          });
    }
  }
}
