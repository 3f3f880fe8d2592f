package com.tidewell.tideq.gateway.actions.metrics;

import com.tidewell.tideq.gateway.actions.Exchange;
import com.tidewell.tideq.gateway.settings.QueueName;
import com.tidewell.tideq.gateway.wire.Params;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One of the queries of {@code GetMetricData}.
 *
 * @param series null if it can have no data
 */
record DataQuery(
    String id, String label, @Nullable Series series, int period, Statistic statistic) {
  private static final String MEMBER = "MetricDataQueries";
  private static final int MOST = 500;
  private static final int MOST_LABEL_CHARACTERS = 1_024;
  private static final Pattern ID = Pattern.compile("[a-z]\\w{0,254}");

  /** Those whose data is wanted. */
  static List<DataQuery> allOf(Exchange exchange) {
    var queries = new ArrayList<DataQuery>();
    int given = 0;
    for (var each = exchange.params().list(MEMBER, new Params()); each.next(); ) {
      if (++given > MOST) throw Params.invalid(MEMBER, "It may hold " + MOST + " queries.");
      if (!each.isStructure()) throw Params.wrongType(MEMBER);
      if (!Objects.equals(each.optionalText("ReturnData"), "false"))
        queries.add(read(exchange, each));
    }
    if (given == 0) throw Params.missing(MEMBER);
    if (queries.stream().map(DataQuery::id).distinct().count() < queries.size())
      throw Params.invalid("Id", "Two queries have the same.");
    return queries;
  }

  private static DataQuery read(Exchange exchange, Params query) {
    String id = query.text("Id");
    if (!ID.matcher(id).matches())
      throw Params.invalid(
          "Id",
          "It has up to 255 letters, digits and underscores, and begins with a small letter.");
    if (query.has("Expression"))
      throw Params.invalid(
          "Expression", "Metric math and searches are not served. Use MetricStat.");
    var stat = query.structure("MetricStat");
    var metric = stat.structure("Metric");
    String account = query.optionalText("AccountId");
    var series = Series.named(exchange, metric, stat.optionalText("Unit"));
    String label =
        Objects.requireNonNullElse(query.optionalText("Label"), metric.text("MetricName"));
    if (label.length() > MOST_LABEL_CHARACTERS)
      throw Params.invalid("Label", "It may have " + MOST_LABEL_CHARACTERS + " characters.");
    return new DataQuery(
        id,
        label,
        account == null || account.equals(QueueName.accountId(exchange.account())) ? series : null,
        Window.periodIn(stat),
        Statistic.named(stat.text("Stat"), "Stat"));
  }
}
