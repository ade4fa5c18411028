# The package's limit on tracked connections was not set after a boot

**Found by** an outside reading of the package.

**How it showed.** It was not run. The setting exists only once `nf_conntrack` is loaded, and systemd applies the settings before a firewall loads it.

**Cause.** Nothing loaded the module first.

**Fix.** The package lists it in `modules-load.d`, which systemd reads before the settings, and loads it at the install.

**Test.** TestThePackageHasAServiceWithItsPortsAndLimits. No real systemd was at hand.

**Cost.** The module is loaded on servers with no firewall too. It tracks nothing until a rule asks for that.
