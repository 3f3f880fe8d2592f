# The store's client misread the environment

**Open.**

**Found by** a tester (a model): the proxy on real processes, and the endpoint by reading. `NO_PROXY=.corp.test` did not exempt the store, though import and export read that form. Nor does an entry with a port. With only `AWS_ENDPOINT_URL` set, the place is AWS's.

**Cause.** `S3Store.connect` leaves proxies to the SDK, and not to `ProxyVariables`. `StoreOptions` reads neither `AWS_ENDPOINT_URL` nor `AWS_DEFAULT_REGION`.

**Fix.** None has been tried.

**Test.** `StoreOptionsTest`, marked `@KnownBug`.
