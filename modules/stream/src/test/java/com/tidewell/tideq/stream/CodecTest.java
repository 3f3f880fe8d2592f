package com.tidewell.tideq.stream;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.MalformedException;
import com.tidewell.tideq.raft.Garbage;
import com.tidewell.tideq.stream.Stream.Draft;
import com.tidewell.tideq.stream.Stream.Range;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class CodecTest {
  /** An append is a view with no equality of its own, so commands are compared as written. */
  private record Written(Bytes bytes) implements Encodable {
    @Override
    public void encode(Encoder out) {
      out.raw(bytes);
    }
  }

  @Test
  void noiseIsReadBackOrRefusedAsMalformed() {
    Garbage.assertReadBackOrRefused(in -> new Written(Command.decode(in).toBytes()));
    Garbage.assertReadBackOrRefused(BodyMessage::decode);
  }

  @Property
  void commandsAndMessagesSurviveTheirBinaryForm(
      @ForAll long a, @ForAll long b, @ForAll int c, @ForAll byte[] body) {
    var key = new Stream.Key(a, b, c);
    var content = Command.Content.of(new Draft(a, Bytes.wrap(body)));
    var commands =
        List.of(
            new Command.AppendOnce(a, b, c, content),
            new Command.Mark(a, b, key, null, true, a),
            new Command.Mark(a, b, key, new Stream.Key(c, a, key.attempt()), false, a),
            new Command.AppendToInbox(
                new Inbox.Channel(c, a, b),
                b,
                Inbox.ANY_FENCES,
                a,
                true,
                Bytes.utf8("memo"),
                content),
            new Command.AppendToInbox(
                new Inbox.Channel(c, a, b), b, 3, a, false, Bytes.utf8("memo"), content),
            new Command.FenceInbox(),
            new Command.Forget(new Inbox.Channel(c, a, b), c, a, b),
            new Command.FormerMark(a, b, key),
            new Command.Fence(a, b),
            new Command.Seal(a),
            new Command.Release(c, List.of(new Range(a, b, c), new Range(c, a, b))),
            new Command.Tick());
    var answer = new BodyMessage.Answer(BodyMessage.Status.HERE, content.body());
    var messages =
        List.of(
            new BodyMessage.Request(a, List.of(new BodyRef(a, b, body.length, c))),
            new BodyMessage.Reply(a, List.of(answer, BodyMessage.Answer.RELEASED)));

    for (var command : commands)
      assertThat(Command.decode(new Decoder(command.toBytes()))).isEqualTo(command);
    for (var message : messages)
      assertThat(BodyMessage.decode(new Decoder(message.toBytes()))).isEqualTo(message);
  }

  @Property
  void arbitraryBytesAreACommandOrMalformed(@ForAll byte[] bytes) {
    Command command;
    try {
      command = Command.decode(new Decoder(Bytes.wrap(bytes)));
    } catch (MalformedException expected) {
      return;
    }
    assertThat(Command.decode(new Decoder(command.toBytes())).toBytes())
        .isEqualTo(command.toBytes());
  }

  @Property
  void aCallersMessageBecomesACommandThatEndsWithItsBody(
      @ForAll long a, @ForAll long b, @ForAll int c, @ForAll byte[] body, @ForAll boolean isProbe) {
    var key = new Stream.Key(a, b, c);
    var sent = new Append();
    sent.subject = a;
    sent.version = b;
    sent.kind = isProbe ? Command.Kind.PROBE : Command.Kind.APPEND;
    sent.readMessage(new Decoder(new Stream.Keyed(key, new Draft(b, Bytes.wrap(body))).toBytes()));

    var logged = sent.toBytes();
    var applied = (Append) Command.decode(new Decoder(logged));

    assertThat(List.of(applied.subject, applied.version, applied.key(), applied.isProbe()))
        .containsExactly(a, b, key, isProbe);
    if (isProbe) return;
    assertThat(applied.tag).isEqualTo(b);
    var ref = new BodyRef(a, 1, applied.bodyBytes(), applied.checksum);
    assertThat(ref.matches(logged.slice(logged.length() - body.length, body.length))).isTrue();
  }
}
