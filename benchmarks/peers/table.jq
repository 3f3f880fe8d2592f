# Turns the runs that all.sh gathers into a Markdown table. A cell has each run's figure, in order.

def each(figure): [.[] | figure | values | tostring] | join("; ");
def stall: values | [.sendMillis.max, .sendToReceiveMillis.max] | max | round;
def faults: if . == null then "run failed" else "\(.sent - .received)/\(.duplicates)/\(.changed)/\(.errors)" end;
def cells: "| \(join(" | ")) |";

["system", "messages/s", "server CPU us/message", "of which compiling", "server cores", "driver cores",
 "light load: send p99 ms", "send to receive p99 ms", "stall after kill ms", "undelivered/duplicated/changed/errors"] as $heading
| ($heading | cells),
  ($heading | map("---") | cells),
  (group_by(.name)[]
   | [.[0].name, each(.saturate.usage.messagesPerSecond), each(.saturate.usage.serverMicrosPerMessage),
      each(.saturate.usage.compilerMicrosPerMessage), each(.saturate.usage.serverCores), each(.saturate.usage.driverCores),
      each(.half.sendMillis.p99 | values | round), each(.half.sendToReceiveMillis.p99 | values | round),
      each(.kill | stall), each(.["end"] | faults)]
   | cells)
