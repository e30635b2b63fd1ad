# Only EIO marked an unreadable side file as damaged

**Found** as a lead by an independent model reviewer, and confirmed with injected errors.

**How it showed.** A read or `verify` that got another error of the device or the file system failed, and no repair started (DMG-3).

**Cause.** Side files are read with `O_DIRECT`, which passes on a medium error as ENODATA and a failed integrity check as EILSEQ. Invalid metadata gives EBADMSG or EUCLEAN.

**Fix.** `disk.IsUnreadable` lists them, also for the side files that a recovery reads by name. Errors about the process, such as EMFILE and EACCES, are still no damage.

**Test.** `sidestore.TestOnlyErrorsAboutTheFileCountAsDamage`.
