# A misspelt member gave a key every right

**Fixed** in 0.4.0.

**Found by** a trial of the admin API, as a hosted service's operator would use it.

**How it showed.** `CreateKey` with `"Rights"` and `"Prefix"`, capitalised as in SQS, got 200 and a key with every right on every queue. `SetQuotas` with `storedMB` set nothing, and succeeded.

**Cause.** Actions read the members that they knew, as SQS's do, and an absent limit means none.

**Fix.** Each of our own actions [declares its members](../declaring-actions.md#members), and any other is refused. Keys that were made before keep their rights, and nothing can tell which were meant to have fewer.

**More of the kind**, from a tester (a model). A call in JSON never read its URL, so `CreateKey` at `/?prefix=a` gave a key with no prefix. Of a form's field with two values the last counted, and of a map's doubled key one entry. All three are now refused. Reading the URL's members instead would have given each limit two places. A field that is repeated with the same value passes, as nothing is lost. The actions of SQS and SNS are as lenient as before.

**Tests.** `MembersTest`, and two tests in `GuardsTest` that try every action.
