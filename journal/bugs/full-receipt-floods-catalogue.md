# A station whose disk was full made every catalogue grow without end

**Found by** an outside test of the operator's tools.

**How it showed.** A watch archived its files, failed to write the receipt, and began again with other holders. Each keeper's catalogue grew by 10.5 MB a minute.

**Cause.** The receipt's write error was handled as a failure of the archive, before the job had noted the entry.

**Fix.** The receipt keeps what the disk refused, and writes it with the next line or at the end. The job warns, and goes on. It exits with 1 if the lines are still unwritten then.

**Test.** TestFilesAreArchivedThoughTheReceiptTakesNoWrites

**Cost.** The unwritten lines wait in memory, as the entries themselves already do.
