package com.tidewell.tideq.gateway.actions;

import com.tidewell.tideq.api.usage.HourOfUse;
import com.tidewell.tideq.api.usage.UsageBook;
import com.tidewell.tideq.gateway.settings.QueueName;
import com.tidewell.tideq.gateway.wire.Params;
import com.tidewell.tideq.gateway.wire.Result;
import com.tidewell.tideq.gateway.wire.SqsError;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** GetUsage, as a tenant and as an operator call it. */
public final class UsageActions {
  private UsageActions() {}

  /** The figures are the whole tenant's, which a key with a prefix may not see. */
  public static CompletableFuture<Result> ofCaller(Exchange exchange) {
    if (!exchange.caller().scope().prefix().isEmpty())
      throw SqsError.ACCESS_DENIED.because(
          "A key with a prefix cannot read its whole tenant's usage.");
    return read(exchange, exchange.caller().tenantName(), exchange.account() - 1)
        .thenApply(page ->
            show(page.rows().stream().filter(row -> row.account() == exchange.account()).toList()));
  }

  public static CompletableFuture<Result> ofAny(Exchange exchange) {
    String after = exchange.params().optionalText("after");
    long afterAccount = after == null ? 0 : QueueName.parseAccount(after);
    if (afterAccount < 0) throw Params.invalid("after", "It must be the last page's 'next'.");
    String tenant = exchange.params().optionalText("tenant");
    return read(exchange, tenant, afterAccount)
        .thenApply(page -> {
          if (tenant != null
              && after == null
              && page.rows().isEmpty()
              && page.nextAfter().isEmpty()
              && exchange.backend().tenants().withName(tenant) == null)
            throw SqsError.NO_SUCH_TENANT.because(
                "No tenant has that name, and none that had it has usage in that time.");
          return out -> {
            show(page.rows()).write(out);
            page.nextAfter().ifPresent(account -> out.text("next", QueueName.accountId(account)));
          };
        });
  }

  private static CompletableFuture<UsageBook.Page> read(
      Exchange exchange, @Nullable String tenant, long afterAccount) {
    long fromHour = hour(exchange.params(), "from", 0);
    long toHour = hour(exchange.params(), "to", Long.MAX_VALUE);
    if (toHour <= fromHour) throw Params.invalid("to", "It must be later than 'from'.");
    return exchange.backend().usage().read(tenant, afterAccount, fromHour, toHour);
  }

  private static long hour(Params params, String member, long ifAbsent) {
    String text = params.optionalText(member);
    if (text == null) return ifAbsent;
    var invalid =
        Params.invalid(
            member,
            "It must be a day or a whole hour in UTC, such as 2027-01-31 or 2027-01-31T09:00:00Z.");
    try {
      var time = Instant.parse(text.contains("T") ? text : text + "T00:00:00Z");
      if (time.getEpochSecond() % HourOfUse.SECONDS != 0 || time.getNano() != 0) throw invalid;
      return time.getEpochSecond() / HourOfUse.SECONDS;
    } catch (DateTimeParseException _) {
      throw invalid;
    }
  }

  private static Result show(List<HourOfUse> rows) {
    return out -> out.structures("hours", "row", rows.stream().map(UsageActions::show).toList());
  }

  private static Result show(HourOfUse row) {
    var counts = row.counts();
    return out -> {
      out.text("tenant", row.tenant());
      out.text("accountId", QueueName.accountId(row.account()));
      out.text("hour", Instant.ofEpochSecond(row.hour() * HourOfUse.SECONDS).toString());
      out.number("calls", counts.calls());
      out.number("units", counts.units());
      out.number("sent", counts.sent());
      out.number("bytesIn", counts.bytesIn());
      out.number("bytesOut", counts.bytesOut());
      out.number("byteHours", counts.byteSeconds() / HourOfUse.SECONDS);
    };
  }
}
