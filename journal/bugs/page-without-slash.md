# The page stayed on "Starting" at a host that drops a folder's slash

An outside test found it at a host that answers `/eclipse` with the folder's `index.html`, and no redirect.

**Cause.** The page names its files by relative addresses, which then lead one folder too high.

**Fix.** When a file fails and exists one folder down, the page adds the slash to its own address, and asks for its files again.
A redirect to `/eclipse/` was rejected, because some hosts redirect that back.

**Test.** TestThePagePlaysAtAHostThatDropsTheFoldersSlash. **Cost.** At such a host the first requests get 404.
