# `add` publishes nothing on a guess

## The problem

Two steps of `add` were hard to undo, and it took both with exit status 0. The manual warned of them, but the program could see both.

- A frame was added, and corrected from another folder. Running the first command again, as the manual advises after an interruption, made the old bytes the newest. `get` then gave the old frame.
- A station file inside a 7z file was published, since only the formats that umbra can unpack counted as packed.

## Replaced bytes

The rule is that bytes which a later version has replaced become the newest only with `--revert`.

| Who checks | What it misses | Cost |
| --- | --- | --- |
| The station, by its receipt | A correction under another receipt, and any job with a new receipt | None |
| The station, by a search before each pass | A correction that only the origin has, if the origin is off during the search and returns for the signing | One search for each pass, which delays every frame of a watch |
| **The origin, just before it signs** | A correction that the origin itself has not heard of, whose order is then unknown | One look-up in the index of names. The old bytes may be uploaded before they are refused. |

The origin checks. That changed two messages, so the archive's calls have version 5. A dry run asks nobody, and goes by the receipt.

The file *fails*, where a withdrawn one is only skipped. `add` cannot tell an old copy from somebody who wants the old frame back, and exit status 0 would be wrong for the second.
Only bytes count: a copy that differs only in its time is still a way to correct that time. Where the order of two versions is unknown, neither is known to be replaced, so adding either one settles the order with no flag.
At first the less likely one needed the flag. TestACorrectionAtAnOriginThatLostItsDiskAndItsTime then failed, since wrong clocks make the right version the less likely one.

## Packed files

Unpacking 7z and RAR would need two more libraries, and would leave lz4, cabinets and disk images. So `secret/unsearchable.go` only recognises such formats, at every layer, and they need `--include-unsearched`.
Formats with no sure first bytes, such as Brotli, are known by their names. A test of zlib's two bytes was left out, since it would refuse one raw frame in 16,000.
An encrypted member of a ZIP file used to pass, on the ground that it publishes nothing. ZIP's usual cipher can be broken, so it now needs the flag too.
