package com.tidewell.tideq.cluster.routing;

import com.tidewell.tideq.api.CallContext;
import com.tidewell.tideq.api.CallKind;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.ReplyKind;
import com.tidewell.tideq.api.VerdictsFrame;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.base.Loop;

/** Tells callers how their calls have ended, and no more than the attempts together prove. */
final class Outcomes {
  private final Loop loop;
  private Router.Refresher refresher = (context, done) -> done.accept(Refusal.STALE_ROUTE);

  Outcomes(Loop loop) {
    this.loop = loop;
  }

  void refreshWith(Router.Refresher next) {
    refresher = next;
  }

  /** The slot may be taken for another call from the moment that its caller is told. */
  void reply(PendingCall call, Decoder reply) {
    var proven = reply;
    if (call.isRepeated() && ReplyKind.peek(reply) == ReplyKind.VERDICTS) {
      var out = new Encoder(16);
      VerdictsFrame.afterUnansweredAttempt(reply, call.kind == CallKind.DELETE, out);
      proven = new Decoder().borrow(out);
    }
    spend(call).replied(proven);
  }

  void refuse(PendingCall call, Refusal refusal) {
    var context = call.context;
    if (refusal == Refusal.STALE_ROUTE && call.isRouted && context != null)
      refresher.refresh(context, outcome -> tell(call, outcome));
    else tell(call, refusal);
  }

  void refuseSoon(PendingCall call, Refusal refusal) {
    loop.atEndOfTurn(() -> tell(call, refusal));
  }

  private static void tell(PendingCall call, Refusal refusal) {
    if (call.context != null) spend(call).refused(refusal, call.isRepeated() && call.mayWrite);
  }

  private static CallContext spend(PendingCall call) {
    var context = Invariant.present(call.context, "the context of a held call");
    call.context = null;
    return context;
  }
}
