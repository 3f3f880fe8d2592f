# Turns the runs that all.sh gathers into a Markdown table.

def shown: if . == null then "-" else tostring end;
def percentiles: if . == null then "-" else "\(.p50) / \(.p99) / \(.p999)" end;
def stall: if . == null then null else [.sendMillis.max, .sendToReceiveMillis.max] | max end;
def faults: if . == null then "run failed" else "\(.sent - .received) / \(.duplicates) / \(.changed) / \(.errors)" end;
def cells: "| \(map(shown) | join(" | ")) |";

["system", "messages/s", "server CPU us/message", "RSS MB", "half load: done / offered", "send p50 / p99 / p99.9 ms",
 "send to receive ms", "stall after kill ms", "undelivered / duplicated / changed / errors"] as $heading
| ($heading | cells),
  ($heading | map("---") | cells),
  (.[] | [.name, .saturate.usage.messagesPerSecond, .saturate.usage.serverMicrosPerMessage, .saturate.residentMegabytes,
          (.half | if . then "\(.usage.messagesPerSecond) / \(.offered)" else null end),
          (.half.sendMillis | percentiles), (.half.sendToReceiveMillis | percentiles), (.kill | stall), (.["end"] | faults)]
       | cells)
