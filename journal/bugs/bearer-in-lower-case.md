# A metrics token was refused after `bearer` in lower case

**Fixed.**

**Found by** an independent test of monitoring: `/metrics/targets` gave 401.

**Cause.** The whole header was compared, though HTTP's schemes have no case. Tenants' tokens had the same fault.

**Fix.** One method takes the token out of the header, for both.

**Test.** `MetricsTokenTest`, which failed before.

**Cost.** None.
