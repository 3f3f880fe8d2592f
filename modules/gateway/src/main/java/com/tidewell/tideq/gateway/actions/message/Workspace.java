package com.tidewell.tideq.gateway.actions.message;

import com.tidewell.tideq.api.MessagesFrame;
import com.tidewell.tideq.api.ReceiptsFrame;
import com.tidewell.tideq.api.SendFrame;
import com.tidewell.tideq.base.ArrayPool;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.gateway.actions.LeaderHeaders;
import com.tidewell.tideq.gateway.auth.Digest;
import com.tidewell.tideq.gateway.encryption.Keyring;
import com.tidewell.tideq.gateway.encryption.PayloadCipher;
import com.tidewell.tideq.gateway.http.SlotPool;
import com.tidewell.tideq.gateway.message.AttributeReader;
import com.tidewell.tideq.gateway.message.Attributes;
import com.tidewell.tideq.gateway.message.Compression;
import com.tidewell.tideq.gateway.message.Payload;
import com.tidewell.tideq.gateway.retry.Invocation;
import com.tidewell.tideq.gateway.settings.Limits;
import com.tidewell.tideq.gateway.wire.Output;
import com.tidewell.tideq.gateway.wire.Params;
import com.tidewell.tideq.gateway.wire.Parser;
import com.tidewell.tideq.gateway.wire.Protocol;
import com.tidewell.tideq.gateway.wire.Slice;
import java.util.Arrays;
import java.util.function.Supplier;

/**
 * One loop's pools, and the tools that its calls use in turn, which therefore stay in the
 * processor's cache. What a tool holds lasts only until the next call to the cluster or the next
 * answer, since either may start another request.
 */
public final class Workspace {
  private static final int SPARE_ACTIONS = 512;
  private static final int SPARE_BYTES = 512 << 10;

  final ArrayPool arrays = new ArrayPool(SPARE_BYTES);
  final SlotPool<Send> sends = pool(() -> new Send(this));
  final SlotPool<Publish> publishes = pool(() -> new Publish(this));
  final SlotPool<Receive> receives = pool(() -> new Receive(this));
  final SlotPool<UseReceipts> receiptUses = pool(() -> new UseReceipts(this));
  final Replies replies;

  final Compression compression = new Compression();
  public final LeaderHeaders leaderHeaders = new LeaderHeaders();
  public final Parser parser = new Parser();
  final Params item = new Params();
  public final Slice text = new Slice();
  public final Slice otherText = new Slice();
  final Slice attemptId = new Slice();
  final Decoder decoder = new Decoder();
  public final Invocation invocation = new Invocation();
  final Digest md5 = Digest.md5();
  final Digest sha256 = Digest.sha256();
  final AttributeReader attributeReader = new AttributeReader();
  final Attributes attributes = new Attributes();
  final Encoder systemAttributes = new Encoder(arrays);

  final SendFrame.Writer sendWriter = new SendFrame.Writer();
  final ReceiptsFrame.Writer receiptsWriter = new ReceiptsFrame.Writer();
  final MessagesFrame.Reader messages = new MessagesFrame.Reader();
  final MessageWriter messageWriter;
  final PayloadCipher cipher;

  private final Output json = Protocol.JSON.newOutput();
  private final Output xml = Protocol.QUERY.newOutput();
  private final Output snsXml = Protocol.SNS_QUERY.newOutput();

  private final Draft[] drafts = new Draft[Limits.MAX_BATCH_ENTRIES];
  private int draftsInUse;

  /** The request that the drafts are of. */
  private long draftsOf;

  public Workspace(Loop loop, Keyring keyring) {
    cipher = new PayloadCipher(keyring);
    messageWriter = new MessageWriter(attributes, arrays, new Payload(compression), cipher);
    replies = new Replies(loop);
    Arrays.setAll(drafts, _ -> new Draft(this));
  }

  /** Gives a request an empty draft for one of its entries. */
  Draft newDraft(long request, int index) {
    draftsOf = request;
    // A request is read twice in one step if its route has to be looked up.
    if (index < draftsInUse) drafts[index].clear();
    draftsInUse = Math.max(draftsInUse, index + 1);
    return drafts[index];
  }

  Draft draft(long request, int index) {
    Invariant.check(draftsOf == request && index < draftsInUse, "a draft was used too late");
    return drafts[index];
  }

  /** Lets go of the request that was parsed last. */
  public void finishRequest() {
    while (draftsInUse > 0) drafts[--draftsInUse].clear();
    attemptId.clear();
    parser.finish();
  }

  public Output output(Protocol protocol) {
    return switch (protocol) {
      case JSON -> json;
      case QUERY -> xml;
      case SNS_QUERY -> snsXml;
      case CBOR -> protocol.newOutput();
    };
  }

  private static <A extends MessageAction> SlotPool<A> pool(Supplier<A> factory) {
    return new SlotPool<>(SPARE_ACTIONS, factory, MessageAction::prefetch);
  }
}
