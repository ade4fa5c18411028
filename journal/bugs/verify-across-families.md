# `verify` called a file unavailable from the other address family

**Found by** the project's own expected failure.

**How it showed.** With only IPv6, it counted no copy on keepers that have only IPv4, though `get` fetched the file.

**Cause.** Bridges passed on only fetches.

**Fix.** The origin also passes on the two questions with which copies are counted. No other bridge is asked, since those answers cannot be verified.

**Considered.** `add` and `--retire` would need whole uploads to pass through the origin, whose uplink is the stream's. That was not built.

**Test.** TestCopiesAreCountedFromAnotherAddressFamilyThanTheirHolders.

**Cost.** Each such keeper is first tried directly, which takes some seconds.
