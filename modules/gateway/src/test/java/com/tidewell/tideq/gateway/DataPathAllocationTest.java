package com.tidewell.tideq.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import com.tidewell.tideq.api.Backend;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.CallContext;
import com.tidewell.tideq.api.Calls;
import com.tidewell.tideq.api.QueueRoute;
import com.tidewell.tideq.api.rate.Rates;
import com.tidewell.tideq.base.ClusterVersion;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.lang.management.ManagementFactory;
import java.net.URLEncoder;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The gateway allocates nothing for a call on messages, from the socket to the router and back. */
class DataPathAllocationTest {
  private static final int ROUNDS = 200;

  /** What Netty's test channel takes for a read and a write. */
  private static final int CHANNEL_BYTES = 112;

  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final String BODY = "{\"text\":\"größer <als> \uD83D\uDE00\"}\n".repeat(100);
  private static final String MESSAGE =
      "'MessageBody':'"
          + BODY.replace("\"", "\\\"").replace("\n", "\\n")
          + "','MessageGroupId':'g','MessageAttributes':{"
          + "'näme':{'DataType':'String.x','StringValue':'v'},"
          + "'count':{'DataType':'Number','StringValue':'-1.5'}},"
          + "'MessageSystemAttributes':{'AWSTraceHeader':{'DataType':'String','StringValue':'t'}}";
  private static final String[] SDK = {
    "User-Agent", "aws-sdk-java/2.30", "amz-sdk-invocation-id", "id", "amz-sdk-request", "attempt=1"
  };

  private final TestNode node = new TestNode();
  private final Shard shard = new Shard();
  private final EmbeddedChannel channel = new EmbeddedChannel();

  /** Gives one call after another the reply that the fake shards gave the first. */
  private final class Shard implements Calls, Calls.Ticket {
    final Encoder call = new Encoder(1 << 16);
    final Encoder reply = new Encoder(1 << 16);
    final Decoder borrowed = new Decoder();
    CallContext context;

    @Override
    public Ticket call(int id, long subject, long version, Encodable frame, CallContext from) {
      call.clear();
      call.value(frame);
      context = from;
      return this;
    }

    void answer() {
      if (reply.size() == 0) {
        var queue = context.queue();
        var decoded = Call.decode(new Decoder().borrow(call));
        reply.value(node.shards.call(queue, queue.parts().getFirst(), decoded).join());
      }
      context.replied(borrowed.borrow(reply));
    }

    @Override
    public String forwardsTo(int id) {
      return "http://127.0.0.1:1";
    }

    @Override
    public void cancel() {}
  }

  @Test
  void aStandardQueue() {
    node.call("CreateQueue", "{'QueueName':'jobs'}");
    check("jobs");
  }

  @Test
  void aFifoQueueThatDedupsByContent() {
    node.call(
        "CreateQueue",
        "{'QueueName':'jobs.fifo','Attributes':{'FifoQueue':'true','ContentBasedDeduplication':'true'}}");
    check("jobs.fifo");
  }

  private void check(String name) {
    String url = "http://node.test/111122223333/" + name;
    node.call("SendMessage", "{'QueueUrl':'" + url + "'," + MESSAGE + "}");
    String handle =
        node.call("ReceiveMessage", "{'QueueUrl':'" + url + "'}").text("/Messages/0/ReceiptHandle");
    String receipt = "'ReceiptHandle':'" + handle + "','VisibilityTimeout':5";
    node.catalog.onlyRoute = new QueueRoute(node.catalog.known(FakeCatalog.TENANT.account(), name));
    var backend =
        new Backend(
            node.loop,
            shard,
            node.shards,
            node.catalog,
            node.tenants,
            node.catalog,
            node.usage,
            new Rates(() -> {}),
            new ClusterVersion(ClusterVersion.CURRENT));
    new Gateway(new GatewaySettings(TestNode.SECRET, null, 64 << 20, 10), (_, _) -> false, _ -> {})
        .serve(channel, backend, () -> {});

    String item = "&SendMessageBatchRequestEntry.1.";
    assertThat(
            List.of(
                json("DeleteMessage", url, receipt),
                json("SendMessage", url, MESSAGE),
                json("SendMessageBatch", url, batch(MESSAGE)),
                json(
                    "ReceiveMessage",
                    url,
                    "'MaxNumberOfMessages':10,'WaitTimeSeconds':20,'ReceiveRequestAttemptId':'r','AttributeNames':['All'],'MessageAttributeNames':['count','n.*']"),
                json("DeleteMessageBatch", url, batch(receipt)),
                json("ChangeMessageVisibility", url, receipt),
                json("ChangeMessageVisibilityBatch", url, batch(receipt)),
                form(
                    "SendMessageBatch",
                    url,
                    (item + "Id=a" + item + "MessageGroupId=g")
                        + (item + "MessageBody=" + URLEncoder.encode(BODY, UTF_8))
                        + (item + "MessageAttribute.1.Name=a")
                        + (item + "MessageAttribute.1.Value.DataType=String")
                        + (item + "MessageAttribute.1.Value.StringValue=b")),
                form("ReceiveMessage", url, "&AttributeName.1=All&MessageAttributeName.1=All"),
                form("DeleteMessage", url, "&ReceiptHandle=" + handle)))
        .allMatch(bytes -> bytes <= CHANNEL_BYTES);
    channel.finishAndReleaseAll();
  }

  private static String batch(String fields) {
    return IntStream.range(0, 10)
        .mapToObj(i -> "{'Id':'e" + i + "'," + fields + "}")
        .collect(Collectors.joining(",", "'Entries':[", "]"));
  }

  private long json(String action, String url, String fields) {
    return leastBytes(node.request(action, "{'QueueUrl':'" + url + "'," + fields + "}", SDK));
  }

  private long form(String action, String url, String fields) {
    String body = "Action=" + action + "&QueueUrl=" + URLEncoder.encode(url, UTF_8) + fields;
    return leastBytes(node.sign(FakeCatalog.TENANT, TestNode.head("/"), body.getBytes(UTF_8)));
  }

  /** The least of many rounds, since the first fill the pools. */
  private long leastBytes(String request) {
    shard.reply.clear();
    var bytes = Unpooled.unreleasableBuffer(Unpooled.copiedBuffer(request, ISO_8859_1));
    long least = Long.MAX_VALUE;
    for (int round = 0; round < ROUNDS; round++) {
      long before = THREADS.getCurrentThreadAllocatedBytes();
      channel.pipeline().fireChannelRead(bytes.readerIndex(0)).fireChannelReadComplete();
      shard.answer();
      least = Math.min(least, THREADS.getCurrentThreadAllocatedBytes() - before);
      ByteBuf response = channel.readOutbound();
      assertThat(response.toString(UTF_8)).startsWith("HTTP/1.1 200").doesNotContain("SenderFault");
      response.release();
    }
    return least;
  }
}
