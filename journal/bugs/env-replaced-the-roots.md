# After `env`, boto3 could not connect to a balancer with its own certificate

**Fixed,** and so is a stack trace that the fix brought.

**Found by** an independent tester of clients, with the shipped HAProxy and a `publicUrl`. Every call failed with `CERTIFICATE_VERIFY_FAILED`.

**Cause.** `env` set `AWS_CA_BUNDLE` to the cluster's authority whenever the nodes use TLS, and that variable replaces a client's roots. The search for the same mistake found nodes with a `certificateFile`.

**Fix.** `env` shakes hands with the endpoint that it prints, and leaves the bundle out if another authority's certificate is shown. No file says which it is: a balancer that passes TLS through shows the cluster's.
We did not write a bundle of both, since Java's roots are not the client's, and it would widen the trust of those who want only the cluster's.

**Test.** `TlsTest.anOperatorsCertificateIsServedAndThenRenewedWithoutARestart`, which failed before.

**Cost.** One handshake. An endpoint that is silent delays `env` by 3 s, and gets the bundle as before.

**The fix caused a small bug.** An independent tester of it got a stack trace for a port out of range, a host with an underscore and an empty CA file: `ShownCertificate` lets `IllegalArgumentException` out.
Other commands did the same for such a host. One class, `Endpoints`, now judges an endpoint before it is dialled, and names the fault in one line. So does a CA file that cannot be read.
`TlsTest.envRefusesAPortThatIsOutOfRangeInOneLine` and `envRefusesAFaultyHostOrAuthorityInOneLine` failed before.
