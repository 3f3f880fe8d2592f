package com.tidewell.tideq.gateway.actions.metrics;

import static com.tidewell.tideq.gateway.actions.Guards.listing;
import static com.tidewell.tideq.gateway.actions.Operation.Effect.READS_CATALOG;
import static com.tidewell.tideq.gateway.actions.Operation.Effect.READS_QUEUE;

import com.tidewell.tideq.gateway.actions.Operation;
import com.tidewell.tideq.gateway.actions.Operation.Api;
import com.tidewell.tideq.gateway.actions.Operation.Audited;
import com.tidewell.tideq.gateway.actions.Operation.Effect;
import com.tidewell.tideq.gateway.actions.Operation.Memory;
import com.tidewell.tideq.gateway.actions.Operation.Needs;
import com.tidewell.tideq.gateway.actions.Row;
import java.util.List;

/** The actions of CloudWatch that are served. */
public final class MetricOperations {
  public static final List<Row> ALL =
      List.of(
          new Row(read("ListMetrics", READS_CATALOG), listing(MetricListing::list)),
          new Row(read("GetMetricData", READS_QUEUE), MetricData::get),
          new Row(read("GetMetricStatistics", READS_QUEUE), MetricStatistics::get));

  private MetricOperations() {}

  private static Operation read(String name, Effect effect) {
    return Operation.ofAws(Api.CLOUDWATCH, name, Needs.ANY, effect, Audited.NEVER, Memory.NONE);
  }
}
