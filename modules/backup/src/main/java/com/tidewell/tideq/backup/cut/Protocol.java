package com.tidewell.tideq.backup.cut;

import com.tidewell.tideq.backup.archive.Part;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.cluster.rpc.RpcExchange.Method;
import com.tidewell.tideq.queue.cleanup.PurgeNote;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the coordinator of a cut asks of each node, in order. */
final class Protocol {
  /** The question is a session's ID. */
  static final Method<Token, Armed> ARM = new Method<>(1, Token::decode, Armed::decode);

  static final Method<Token, Frozen> READY = new Method<>(2, Token::decode, Frozen::decode);
  static final Method<Token, Frozen> PASS = new Method<>(3, Token::decode, Frozen::decode);
  static final Method<Token, Frozen> CONFIRM = new Method<>(4, Token::decode, Frozen::decode);

  /** Repeated until nothing is pending. */
  static final Method<Order, Uploaded> UPLOAD = new Method<>(5, Order::decode, Uploaded::decode);

  static final Method<News, Token> TELL = new Method<>(6, News::decode, Token::decode);

  /** Asked before the upload, of a cut that the coordinator did not store itself. */
  static final Method<Order, Kin> COMPARE = new Method<>(7, Order::decode, Kin::decode);

  /**
   * A node that takes part.
   *
   * @param ticket what the later questions must show, or none if it does not
   */
  record Armed(Token ticket, long wallMillis) implements Encodable {
    @Override
    public void encode(Encoder out) {
      out.value(ticket).signed(wallMillis);
    }

    static Armed decode(Decoder in) {
      return new Armed(Token.decode(in), in.signed());
    }
  }

  /**
   * What a node's frozen groups say of an order's parts. It is empty if the node has dropped out.
   */
  record Kin(List<Kinship> ofParts) implements Encodable {
    @Override
    public void encode(Encoder out) {
      out.list(ofParts, Encoder::choice);
    }

    static Kin decode(Decoder in) {
      return new Kin(in.list(each -> each.choice(Kinship.values())));
    }
  }

  record Token(long value) implements Encodable {
    static final Token NONE = new Token(0);

    @Override
    public void encode(Encoder out) {
      out.fixed64(value);
    }

    static Token decode(Decoder in) {
      return new Token(in.fixed64());
    }
  }

  /**
   * How a node stands in the cut.
   *
   * @param groups those that it has frozen, and has led since
   * @param heard the nodes that it heard before it was past the cut
   */
  record Frozen(boolean isSound, List<Integer> groups, List<Integer> heard) implements Encodable {
    static final Frozen SPOILED = new Frozen(false, List.of(), List.of());

    @Override
    public void encode(Encoder out) {
      out.bool(isSound).list(groups, (to, group) -> to.number(group));
      out.list(heard, (to, node) -> to.number(node));
    }

    static Frozen decode(Decoder in) {
      return new Frozen(in.bool(), in.list(Decoder::smallNumber), in.list(Decoder::smallNumber));
    }
  }

  /**
   * An order to upload what the node has frozen.
   *
   * @param previous the newest parts that the archive has of those groups
   */
  record Order(Token ticket, long timeMillis, List<Part> previous) implements Encodable {
    @Nullable Part previousOf(int group) {
      return previous.stream().filter(part -> part.group() == group).findAny().orElse(null);
    }

    @Override
    public void encode(Encoder out) {
      out.value(ticket).number(timeMillis).list(previous);
    }

    static Order decode(Decoder in) {
      return new Order(Token.decode(in), in.number(), in.list(Part::decode));
    }
  }

  /**
   * How far a node's uploads are.
   *
   * @param parts each can be built on, even if there is a problem
   * @param problem why the cut cannot be whole, or empty
   */
  record Uploaded(boolean isPending, List<Part> parts, List<PurgeNote> purges, String problem)
      implements Encodable {
    @Override
    public void encode(Encoder out) {
      out.bool(isPending).list(parts).list(purges).text(problem);
    }

    static Uploaded decode(Decoder in) {
      return new Uploaded(in.bool(), in.list(Part::decode), in.list(PurgeNote::decode), in.text());
    }
  }

  private Protocol() {}
}
