# Turns the rows that all.sh gathers into a Markdown table.

def shown: if . == null then "-" else tostring end;
def tenths: . * 10 | round / 10;
def percentiles: if . == null then "-" else "\(.p50 | tenths) / \(.p99 | tenths)" end;
def stall: if . == null then null else [.sendMillis.max, .sendToReceiveMillis.max] | max | round end;
def faults: if . == null then "run failed" else "\(.sent - .received) / \(.duplicates) / \(.changed) / \(.errors)" end;
def cells: "| \(map(shown) | join(" | ")) |";

["system", "messages/s", "server CPU us/message", "RSS MB", "one queue: messages/s", "half load: done / offered",
 "send p50 / p99 ms", "send to receive p50 / p99 ms", "stall after kill ms",
 "undelivered / duplicated / changed / errors, after any kill"] as $heading
| ($heading | cells),
  ($heading | map("---") | cells),
  (.[] | [.name, .saturate.usage.messagesPerSecond, .saturate.usage.serverMicrosPerMessage, .saturate.residentMegabytes,
          (.oneQueue | if . == {} then "run failed" else .saturate.usage.messagesPerSecond end),
          (.half | if . then "\(.usage.messagesPerSecond) / \(.offered)" else null end),
          (.half.sendMillis | percentiles), (.half.sendToReceiveMillis | percentiles), (.kill | stall),
          (.kill.counts // .["end"] | faults)]
       | cells)
