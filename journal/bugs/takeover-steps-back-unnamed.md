# `export` stepped back at a takeover, and named nothing

An outside check of a recorded run found a step of 1.4 s, where the backup took over with a reserve that only it received.

Steps of up to 3 s between two origins were never named, since their lines can make one source's dates differ by that much. Such a step is now named if the log has a change of telescope there.
The exit status stays 0, because the dates of two origins do not prove it.

TestExportNamesAShortStepBackToAnotherTelescopeAtATakeover shows it.
