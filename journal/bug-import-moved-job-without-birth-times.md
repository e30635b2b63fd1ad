# With timestamps in whole seconds, a moved job whose files share a name gets a false conflict (open)

- **Found by** an independent model tester of import fixes.
- **Showed** on real processes: With timestamps in whole seconds, a moved job whose files share a name gets a false conflict. Resume it before the move.
- **Cause, from reading:** Since f10b2d54 the saved file is ambiguous, and `isRerun` does not count it as saved.
- **Fix and test:** none yet.
