<!-- Simulated nodes log only into the trace of a replayed seed: see NodeLog. -->
<configuration>
  <root level="OFF"/>
</configuration>
