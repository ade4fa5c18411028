# `site` wrote the public page into the origin's data folder

**Found by** an outside test of the operator's tools.

**How it showed.** Two pages of the manual used the folder name `eclipse`, one for the data and one for the page, and said to upload it.

**Cause.** `site` checked only that it replaced no foreign `index.html`.

**Fix.** It refuses a folder with a secret anywhere below it, by the check that `add` uses. The manual names the folder `page`.

**Test.** `cmd/umbra/testdata/script/site.txtar`

**Cost.** `site` reads the start of every file in the folder.
