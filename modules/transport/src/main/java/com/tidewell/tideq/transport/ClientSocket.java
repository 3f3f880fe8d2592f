package com.tidewell.tideq.transport;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.base.Prefetchable;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.IoEvent;
import io.netty.channel.IoOps;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.Socket;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.AttributeKey;
import java.io.IOException;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * A client's socket on one thread, which stands between epoll and the channel. Epoll only tells it
 * once that there is news. It then waits for its turn in {@link ClientReads}, and its answers wait
 * in {@link ClientWrites}. Plain reads and writes pass Netty by, with the dozen objects that each
 * channel has there. Hang-ups, errors and slow readers are left to Netty.
 */
@SuppressWarnings("try") // Netty makes every handle AutoCloseable, with any exception.
public final class ClientSocket implements Prefetchable, EpollIoHandle, IoRegistration {
  /** The protocol that is spoken on the socket. It must also be the channel's last handler. */
  public interface Listener {
    /** The earliest that anything can have arrived which epoll has not yet reported. */
    long earliestArrivalMillis();

    /** The bytes are lent. */
    void read(ByteBuf bytes);

    /**
     * Ends a write that {@link #offer} took.
     *
     * @param rest the channel's write of what the socket had no room for, if anything
     */
    void written(@Nullable ChannelFuture rest, int restBytes);
  }

  private static final AttributeKey<ClientSocket> KEY = AttributeKey.valueOf("clientSocket");

  /** The kernel waits 40 ms from a request's arrival, some of which passes before it is read. */
  private static final long SLOW_ANSWER_MILLIS = 25;

  private static final int IPPROTO_TCP = 6;
  private static final int TCP_QUICKACK = 12;

  private final Channel channel;
  private final EpollIoHandle netty;
  private final Socket socket;
  private final LoopThread thread;
  private final ClientReads reads;
  private final ClientWrites writes;
  private @Nullable IoRegistration registration;
  private @Nullable Listener listener;
  private @Nullable SslHandler tls;

  /** That of {@link #tls}, once its handshake is over. */
  private @Nullable SSLEngine engine;

  private IoOps interest = EpollIoOps.NONE;
  private boolean wantsInput;
  private boolean cancelled;

  /** What epoll last said, while this waits in {@link #reads}. */
  private @Nullable EpollIoEvent news;

  private boolean nettyHasHadNews;

  private long earliestArrivalMillis = Long.MAX_VALUE;

  /** Netty closes a channel as soon as it has read its end, so answers must not wait then. */
  private boolean withNetty;

  private int readsSinceAnswer;
  private long readMillis;

  /** Whether the listener is owed a call of {@link Listener#written}. */
  private boolean writing;

  /** Where what is still unsent lies in the buffer of {@link #writes}. */
  private int unsentStart;

  private int unsentEnd;

  ClientSocket(Channel channel, EpollIoHandle netty, LoopThread thread) {
    this.channel = channel;
    this.netty = netty;
    this.thread = thread;
    reads = thread.clientReads();
    writes = thread.clientWrites();
    socket = (Socket) netty.fd();
    channel.attr(KEY).set(this);
  }

  /** Null unless a {@link LoopGroup} runs the channel, over epoll. */
  public static @Nullable ClientSocket of(Channel channel) {
    return channel.hasAttr(KEY) ? channel.attr(KEY).get() : null;
  }

  public void listen(Listener reader) {
    listener = reader;
    tls = channel.pipeline().get(SslHandler.class);
  }

  /** Reads nothing more on this thread, since the channel is about to leave it. */
  public void withdraw() {
    cancelled = true;
  }

  /** When what is being read may have arrived, or {@link Long#MAX_VALUE} between reads. */
  public long earliestArrivalMillis() {
    return earliestArrivalMillis;
  }

  /**
   * Copies the bytes, to write them with the turn's other answers. Offer nothing more until the
   * listener has been told, and nothing while the channel has writes of its own under way.
   *
   * @return false if the caller must write them through the channel
   */
  public boolean offer(Decoder bytes) {
    int count = bytes.remaining();
    if (withNetty || count > ClientCipher.MAX_ANSWER_BYTES || !isEstablished()) return false;
    var room = writes.room(count + ClientCipher.OVERHEAD_BYTES);
    if (room == null) return false;
    int start = room.position();
    try {
      if (engine == null) room.put(bytes.array(), bytes.position(), count);
      else thread.cipher().encrypt(engine, bytes.array(), bytes.position(), count, room);
    } catch (SSLException e) {
      channel.pipeline().fireExceptionCaught(e);
      return false;
    }
    if (readsSinceAnswer == 1 && thread.clock().uptimeMillis() - readMillis >= SLOW_ANSWER_MILLIS)
      delayAcknowledgements();
    readsSinceAnswer = 0;
    unsentStart = start;
    unsentEnd = room.position();
    writes.add(this);
    writing = true;
    return true;
  }

  /** Writes what {@link #offer} has taken, if the socket has room, and forgets it. */
  public void flushBeforeClose() {
    var _ = send();
    unsentEnd = unsentStart;
  }

  @Override
  public void handle(IoRegistration source, IoEvent event) {
    if (news == null) {
      reads.add(this);
      if (listener != null) earliestArrivalMillis = listener.earliestArrivalMillis();
    }
    news = (EpollIoEvent) event;
    nettyHasHadNews = false;
  }

  @Override
  public long prefetch() {
    return socket.intValue();
  }

  /** Returns how many bytes it has read, or -1 if this is a case for Netty. */
  int receive(long address, int start, int end) {
    if (cancelled || !socket.isOpen()) return 0;
    boolean isPlainNews = nettyHasHadNews || news().ops().value() == EpollIoOps.EPOLLIN.value();
    if (listener == null || !isPlainNews) return -1;
    if (!wantsInput) return 0;
    if (!isEstablished()) return -1;
    try {
      return socket.recvAddress(address, start, end);
    } catch (IOException _) {
      return -1;
    }
  }

  /** Gives the listener what {@link #receive} has put there. */
  void deliver(int start, int end) {
    if (cancelled || !socket.isOpen()) return;
    readsSinceAnswer++;
    readMillis = thread.clock().uptimeMillis();
    try {
      listener()
          .read(
              engine == null
                  ? reads.bytes(start, end)
                  : thread.cipher().decrypt(engine, reads.records(start, end)));
    } catch (SSLException | RuntimeException | Error e) {
      channel.pipeline().fireExceptionCaught(e);
    }
  }

  /** Returns whether it must stay in the line, so that what Netty has left keeps its date. */
  boolean leaveToNetty() {
    if (cancelled || !socket.isOpen()) return false;
    withNetty = true;
    var _ = send();
    endWrite();
    thread.clock().nextStep();
    if (socket.isOpen()) netty.handle(this, news());
    withNetty = false;
    // Netty may stop before the socket is empty, and epoll then has to say so again.
    if (!cancelled && socket.isOpen()) submit(interest);
    boolean stays = !nettyHasHadNews && listener != null && isEstablished();
    nettyHasHadNews = true;
    return stays;
  }

  /** It is out of the line until epoll has news again. */
  void rest() {
    news = null;
    earliestArrivalMillis = Long.MAX_VALUE;
  }

  /** Returns whether nothing is left. */
  boolean send() {
    try {
      if (unsentStart < unsentEnd && socket.isOpen())
        unsentStart += socket.sendAddress(writes.address(), unsentStart, unsentEnd);
    } catch (IOException _) {
      // Netty meets the same failure with what is left, and closes the channel.
    }
    return unsentStart == unsentEnd;
  }

  void endWrite() {
    if (!writing) return;
    writing = false;
    int count = unsentEnd - unsentStart;
    var rest = count == 0 ? null : writeRest();
    unsentEnd = unsentStart;
    try {
      listener().written(rest, count);
    } catch (RuntimeException | Error e) {
      channel.pipeline().fireExceptionCaught(e);
    }
  }

  /** Returns what the channel is to take for its registration. */
  IoRegistration registeredAs(IoRegistration real) {
    registration = real;
    return this;
  }

  /** Edges cost epoll one look at a socket where levels cost two, and one a turn while it waits. */
  @Override
  @CanIgnoreReturnValue
  public long submit(IoOps ops) {
    var wanted = (EpollIoOps) ops;
    interest = wanted;
    wantsInput = wanted.contains(EpollIoOps.EPOLLIN);
    return registration()
        .submit(wanted.equals(EpollIoOps.NONE) ? wanted : wanted.with(EpollIoOps.EPOLLET));
  }

  @Override
  @SuppressWarnings("TypeParameterUnusedInFormals") // Netty's signature.
  public <T> T attachment() {
    return registration().attachment();
  }

  @Override
  public boolean isValid() {
    return registration().isValid();
  }

  @Override
  public boolean cancel() {
    cancelled = true;
    return registration().cancel();
  }

  @Override
  public Socket fd() {
    return socket;
  }

  @Override
  public void registered() {
    netty.registered();
  }

  @Override
  public void unregistered() {
    netty.unregistered();
  }

  @Override
  public void close() throws Exception {
    cancelled = true;
    netty.close();
  }

  /** It has been encrypted already, so it goes in below TLS. */
  private ChannelFuture writeRest() {
    var rest = writes.bytes(unsentStart, unsentEnd);
    var copy = channel.alloc().ioBuffer(rest.remaining()).writeBytes(rest);
    var belowTls = tls == null ? null : channel.pipeline().context(tls);
    return belowTls == null ? channel.writeAndFlush(copy) : belowTls.writeAndFlush(copy);
  }

  /**
   * After a slow answer, such as that of a long poll, the kernel would acknowledge the next request
   * with a packet of its own, which costs nearly as much as an answer. It is left to do so for a
   * client that writes a request in parts, and may wait for that between them.
   */
  private void delayAcknowledgements() {
    try {
      socket.setIntOpt(IPPROTO_TCP, TCP_QUICKACK, 0);
    } catch (IOException _) {
      // The write will meet the same failure.
    }
  }

  private boolean isEstablished() {
    if (tls == null) return true;
    if (engine == null) engine = ClientCipher.establishedEngine(channel, tls);
    return engine != null;
  }

  private IoRegistration registration() {
    return Invariant.present(registration, "a socket's registration");
  }

  private Listener listener() {
    return Invariant.present(listener, "a socket's listener");
  }

  private EpollIoEvent news() {
    return Invariant.present(news, "a socket's event");
  }
}
