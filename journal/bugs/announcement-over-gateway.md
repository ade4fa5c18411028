# A page that was cut off kept "Glasses off" over its gateway's picture

**Found by** an outside test of the pages in real browsers.

**How it showed.** The operator had replaced it with "Glasses on". The old one stayed until its own time was up.

**Cause.** The page showed the last notes that its node had, whether or not the node could hear newer ones.

**Fix.** Both pages show an announcement only while they are fed, or the origin answers them.

**Test.** TestAPageThatCannotHearTheOperatorShowsNoAnnouncement

**Cost.** A page on its gateway shows no announcement. Nor does any page while no origin is up.
