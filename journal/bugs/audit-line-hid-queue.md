# A padded URL hid the queue from the audit log

**Fixed.**

**Found by** an independent tester of tenants' isolation. A purge, a grant and a deletion were logged with 300 characters of a made-up host, and no queue.

**Cause.** A long value lost its end, and a URL is read from its end. The search for the same mistake found a path, an ARN's region, and `X-Forwarded-For`, to whose end a proxy adds the real address.

**Fix.** A long value loses its middle. The last 150 characters hold the longest account and name. Logging the resolved name, as was suggested, would have left the proxy's address hidden.

**Test.** `AuditLogTest.paddingHidesNeitherTheQueueNorTheAddressThatAProxyAdded`. It failed before.

**Cost.** None.

**The fix missed a case at first.** An independent tester of it found that HAProxy adds its address as a second line, and only the first was read. All lines are now joined: `AuditLogTest.aClientsOwnHeaderDoesNotHideTheLineThatAProxyAdded`.
