package com.tidewell.tideq.simulator.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.gateway.Gateway;
import com.tidewell.tideq.gateway.GatewaySettings;
import com.tidewell.tideq.gateway.encryption.Keyring;
import com.tidewell.tideq.gateway.http.TrustedProxies;
import com.tidewell.tideq.simulator.world.Boot;
import com.tidewell.tideq.simulator.world.World;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.IdentityHashMap;
import java.util.function.Consumer;

/** The real gateway of each running node, and connections to them that need no socket. */
@SuppressWarnings("FutureReturnValueIgnored") // An embedded channel does all at once.
final class Gateways {
  static final Bytes SECRET = Bytes.utf8("a secret for simulations");
  private static final long BUDGET_BYTES = 16 << 20;
  private static final long WATCH_MILLIS = 20;

  private final World world;
  private final IdentityHashMap<Boot, Gateway> gateways = new IdentityHashMap<>();

  Gateways(World world) {
    this.world = world;
    equipNewNodes();
  }

  /** Sends it to any node, on a connection of its own. The listener is told once. */
  void exchange(String request, Consumer<Response> listener) {
    exchange(world.dice.anyOf(world.machines()).boot(), request, listener);
  }

  void exchange(Boot boot, String request, Consumer<Response> listener) {
    var gateway = gateways.get(boot);
    if (gateway == null || !boot.isListening()) {
      world.simulation.afterMillis(1, () -> listener.accept(Response.UNSENT));
      return;
    }
    var socket = new Socket(listener);
    boot.process().onDeath(() -> socket.end(Response.BROKEN));
    socket.closeFuture().addListener(_ -> socket.end(Response.BROKEN));
    var backend = boot.node().backend(world.dice.between(0, world.shape.loops() - 1));
    socket.hangUp = () -> backend.loop().execute(socket::close);
    backend
        .loop()
        .execute(() -> {
          gateway.serve(socket, backend, socket::close);
          if (socket.isOpen()) socket.writeInbound(Unpooled.copiedBuffer(request, UTF_8));
        });
  }

  private void equipNewNodes() {
    for (var machine : world.machines()) {
      if (machine.boot().isListening()) gateways.computeIfAbsent(machine.boot(), this::equip);
    }
    world.simulation.afterMillis(WATCH_MILLIS, this::equipNewNodes);
  }

  private Gateway equip(Boot boot) {
    var settings =
        new GatewaySettings(
            SECRET,
            new Keyring(SECRET),
            null,
            TrustedProxies.NONE,
            BUDGET_BYTES,
            BUDGET_BYTES,
            BUDGET_BYTES,
            Integer.MAX_VALUE);
    var gateway = new Gateway(settings, (_, _) -> false, _ -> {});
    for (int loop = 0; loop < world.shape.loops(); loop++)
      gateway.attach(boot.node().backend(loop));
    return gateway;
  }

  private final class Socket extends EmbeddedChannel {
    private final Consumer<Response> listener;
    private Runnable hangUp = () -> {};
    private boolean ended;

    Socket(Consumer<Response> listener) {
      this.listener = listener;
    }

    @Override
    protected void handleOutboundMessage(Object message) {
      var bytes = (ByteBuf) message;
      end(Response.parse(bytes.toString(UTF_8)));
      bytes.release();
    }

    void end(Response response) {
      if (ended) return;
      ended = true;
      // Not on the gateway's stack, which would swallow a failed check.
      world.simulation.afterMillis(
          1,
          () -> {
            hangUp.run();
            listener.accept(response);
          });
    }
  }
}
