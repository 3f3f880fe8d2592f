# One CloudWatch call stopped a node

**Fixed.**

**Found by** a tester (a model), on 0.4.0. A key that may only watch sent a `ListMetrics` of 120 to 190 KB in CBOR, and the node exited with `OutOfMemoryError`. Three calls stopped three nodes.

**Cause.** `Cbor.toJson` wrote the whole request as JSON into a stream that grows, and compared its size with the limit afterwards. CBOR can refer back to an earlier text, and Jackson follows such references, so 30,000 of three bytes each became 900 MB. On a small node 6 MB of control characters, which JSON spells in six bytes each, did the same.

**Fix.** The JSON is written into a buffer of the allowed size, and the write that would pass it fails. That alone would still let a body of 7 MiB take 14 MB, and its copies, on each loop and in no budget. So a request in CBOR is also limited to 1 MiB.

Refusing the two tags for references was proposed too. It was left out: it would end this one way to grow, which the buffer ends with all others.

**Test.** `CborTest` counts the bytes that a refusal allocates. The references and the control characters both fail without the fix.

**Cost.** A request in CBOR of over 1 MiB is refused. The message path is untouched.
