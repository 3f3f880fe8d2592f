# What recovery in place, the version gate and encryption cost the main job

**Result.** Nothing that three pairs of runs can show. Encryption may cost a few percent at a light load: these runs cannot tell 3% from none.

Three nodes with TLS on 21 cores of a 32-core AMD EPYC virtual machine whose host is shared, and one generator for both builds on the other 11. `tideq bench --queues 60000 --threads 9`, with a new seed for each run:
first `--rate 17000 --warmup 36s --duration 20s`, then `--window 2048 --warmup 10s --duration 12s`. The two builds of a series ran alternately. Every check passed in every run.

| Series | Build | CPU a message at 17,000/s, µs | Saturated: CPU a message, µs | Saturated: messages/s |
|---|---|---|---|---|
| The fixes | 0.2.0 | 397; 403; 398 | 219; 218; 230 | 71,592; 71,667; 67,251 |
| | `540a664c` | 397; 402; 392 | 215; 227; 212 | 72,210; 68,567; 72,739 |
| Encryption alone | `af56a9c4` | 429; 384; 406 | 234; 251; 216 | 66,526; 61,740; 71,600 |
| | The same, encrypting | 405; 431; 481 | 234; 238; 228 | 66,530; 65,492; 67,849 |
| Both | 0.2.0 | 409; 410; 427 | 219; 222; 286 | 71,738; 70,382; 40,883 |
| | `19abdfe8` | 420; 401; 441 | 227; 211; 220 | 68,514; 73,236; 70,527 |

In the third pair of the last series the host took cores away from both runs, above all from 0.2.0's. Nothing like that explains the 481 µs in the second series, and it was not traced.
At the light load the medians with encryption are 6% higher in the second series and 2% in the third, and single runs of one build differ by up to 19%. [The cipher alone](encryption-at-rest.md#the-cipher) takes about 4 µs.
