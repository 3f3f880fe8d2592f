import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.netty.bootstrap.*;
import io.netty.buffer.*;
import io.netty.channel.*;
import io.netty.channel.epoll.*;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http.*;
import io.netty.handler.codec.http2.*;
import io.netty.handler.ssl.*;
import java.io.File;
import java.util.*;
import java.util.function.Consumer;

/**
 * What HTTP/2 behind a balancer could save. The node does no work: it reads calls of the real
 * sizes, and answers them together at the end of each turn of 2 ms.
 */
public class Prototype {
  static final EventLoopGroup LOOP = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
  /** A send, a receive and a delete. */
  static final List<Integer> ASKED = List.of(4400, 150, 250);
  static final List<Integer> ANSWERED = List.of(110, 4600, 2);
  static final ByteBuf TEXT = Unpooled.unreleasableBuffer(Unpooled.directBuffer().writeBytes("x".repeat(5000).getBytes()));
  static final List<Runnable> answers = new ArrayList<>();
  static final Set<Channel> written = new LinkedHashSet<>();
  static long calls, flushes, wrong;

  public static void main(String[] args) throws Exception {
    if (args[0].equals("load")) load(Integer.parseInt(args[1]));
    else node(args[0].equals("h2"));
  }

  static ChannelInitializer<Channel> each(Consumer<Channel> setUp) {
    return new ChannelInitializer<>() {
      protected void initChannel(Channel channel) { setUp.accept(channel); }
    };
  }

  static void node(boolean http2) throws Exception {
    var tls = SslContextBuilder.forServer(new File("cert.pem"), new File("key.pem")).sslProvider(SslProvider.OPENSSL).build();
    new ServerBootstrap().group(LOOP).channel(EpollServerSocketChannel.class)
        .childHandler(each(c -> c.pipeline().addLast(tls.newHandler(c.alloc()), http2 ? http2() : new Http1())))
        .bind("127.0.0.1", 9324).sync();
    LOOP.scheduleAtFixedRate(() -> {
      answers.forEach(Runnable::run);
      written.forEach(Channel::flush);
      calls += answers.size();
      flushes += written.size();
      answers.clear();
      written.clear();
    }, 0, 2000, MICROSECONDS);
    Runtime.getRuntime().addShutdownHook(new Thread(() -> System.out.printf("%.1f answers a write%n", 1.0 * calls / flushes)));
  }

  static ByteBuf answerTo(int asked) { return TEXT.slice(0, ANSWERED.get(ASKED.indexOf(asked))); }

  static class Http1 extends ByteToMessageDecoder {
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
      var head = in.toString(in.readerIndex(), Math.min(900, in.readableBytes()), ISO_8859_1);
      int end = head.indexOf("\r\n\r\n");
      if (end < 0) return;
      int at = head.indexOf("content-length: ") + 16;
      int length = Integer.parseInt(head, at, head.indexOf('\r', at), 10);
      if (in.readableBytes() < end + 4 + length) return;
      in.skipBytes(end + 4 + length);
      written.add(context.channel());
      answers.add(() -> {
        var body = answerTo(length);
        var answer = context.alloc().buffer(5000);
        answer.writeCharSequence("HTTP/1.1 200 OK\r\ncontent-type: application/x-amz-json-1.0\r\nx-amzn-requestid: "
            + hex(2) + "\r\ncontent-length: " + body.readableBytes() + "\r\n\r\n", ISO_8859_1);
        context.write(answer.writeBytes(body), context.voidPromise());
      });
    }
  }

  /** Netty's lowest level, with no channel for each stream. */
  static ChannelHandler http2() {
    var handler = new Http2ConnectionHandlerBuilder().server(true).frameListener(new Http2FrameAdapter())
        .initialSettings(new Http2Settings().maxConcurrentStreams(Long.parseLong(System.getenv().getOrDefault("STREAMS", "1000"))).initialWindowSize(1 << 20)).build();
    handler.decoder().frameListener(new Http2FrameAdapter() {
      final Map<Integer, Integer> lengths = new HashMap<>();

      public void onSettingsRead(ChannelHandlerContext context, Http2Settings settings) throws Http2Exception {
        handler.decoder().flowController().incrementWindowSize(handler.connection().connectionStream(), 16 << 20);
      }

      public void onHeadersRead(ChannelHandlerContext context, int id, Http2Headers head, int parent, short weight, boolean exclusive, int padding, boolean last) {
        lengths.put(id, head.getInt("content-length"));
      }

      public int onDataRead(ChannelHandlerContext context, int id, ByteBuf data, int padding, boolean last) {
        if (last) {
          var body = answerTo(lengths.remove(id));
          written.add(context.channel());
          answers.add(() -> {
            var head = new DefaultHttp2Headers(false).status("200").set("content-type", "application/x-amz-json-1.0")
                .set("x-amzn-requestid", hex(2)).setInt("content-length", body.readableBytes());
            handler.encoder().writeHeaders(context, id, head, 0, false, context.newPromise());
            handler.encoder().writeData(context, id, body, 0, true, context.newPromise());
          });
        }
        return data.readableBytes() + padding;
      }
    });
    return handler;
  }

  static final Random RANDOM = new Random(1);

  static String hex(int longs) {
    var text = new StringBuilder();
    for (int i = 0; i < longs; i++) text.append(HexFormat.of().toHexDigits(RANDOM.nextLong()));
    return text.toString();
  }

  static class Client extends SimpleChannelInboundHandler<FullHttpResponse> {
    static final ArrayDeque<Client> idle = new ArrayDeque<>();
    Channel channel;
    int kind;

    public void channelActive(ChannelHandlerContext context) { channel = context.channel(); idle.add(this); }

    protected void channelRead0(ChannelHandlerContext context, FullHttpResponse answer) {
      calls++;
      if (answer.status().code() != 200 || answer.content().readableBytes() != ANSWERED.get(kind)) wrong++;
      idle.add(this);
    }

    void call() {
      kind = RANDOM.nextInt(3);
      var body = "{\"QueueUrl\":\"https://localhost/1/queue-" + RANDOM.nextInt(60_000) + "\",";
      var request = channel.alloc().buffer(5500);
      request.writeCharSequence("POST / HTTP/1.1\r\nhost: localhost\r\ncontent-type: application/x-amz-json-1.0\r\nx-amz-target: AmazonSQS.Action" + kind
          + "\r\nx-amz-date: 20270101T000000Z\r\namz-sdk-invocation-id: " + hex(2) + "\r\namz-sdk-request: attempt=1; max=3"
          + "\r\nauthorization: AWS4-HMAC-SHA256 Credential=" + hex(1) + "/20270101/us-east-1/sqs/aws4_request,"
          + " SignedHeaders=content-type;host;x-amz-date;x-amz-target, Signature=" + hex(4)
          + "\r\ncontent-length: " + ASKED.get(kind) + "\r\n\r\n" + body, ISO_8859_1);
      channel.writeAndFlush(request.writeBytes(TEXT, 0, ASKED.get(kind) - body.length()));
    }
  }

  static void load(int messagesPerSecond) throws Exception {
    var tls = SslContextBuilder.forClient().trustManager(new File("cert.pem")).sslProvider(SslProvider.OPENSSL).build();
    var dial = new Bootstrap().group(LOOP).channel(EpollSocketChannel.class).handler(each(c -> c.pipeline()
        .addLast(tls.newHandler(c.alloc(), "localhost", 9443), new HttpResponseDecoder(), new HttpObjectAggregator(9000), new Client())));
    for (int i = 0; i < 250; i++) dial.connect("127.0.0.1", 9443).sync();
    long[] next = {System.nanoTime()};
    LOOP.scheduleAtFixedRate(() -> {
      for (long now = System.nanoTime(); next[0] < now; next[0] += (long) (RANDOM.nextExponential() * 1e9 / 3 / messagesPerSecond))
        if (!Client.idle.isEmpty()) Client.idle.poll().call();
    }, 0, 50, MICROSECONDS);
    var servers = Arrays.stream(System.getenv("PIDS").split(" ")).map(id -> ProcessHandle.of(Long.parseLong(id)).get()).toList();
    Thread.sleep(15_000);
    var before = servers.stream().map(p -> p.info().totalCpuDuration().get()).toList();
    long first = LOOP.submit(() -> calls).get();
    Thread.sleep(8_000);
    long messages = (LOOP.submit(() -> calls).get() - first) / 3;
    for (int i = 0; i < 2; i++)
      System.out.printf("%s %d us, ", i == 0 ? "node" : "balancer", servers.get(i).info().totalCpuDuration().get().minus(before.get(i)).toNanos() / 1000 / messages);
    System.out.printf("%d messages/s, %d wrong, ", messages / 8, wrong);
    System.exit(0);
  }
}
