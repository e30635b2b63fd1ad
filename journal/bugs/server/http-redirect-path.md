# A redirect turned the deletion of a cursor into that of its group

**Found by** an independent model reviewer of the recent changes.

**How it showed.** `DELETE /v1/groups/g/cursors/..%2F..%2Fg` on a follower was redirected to a decoded path, which the client resolved to
`/v1/groups/g`.

**Cause.** The redirect copied the decoded path, and only `SetCursor` validated the name, after routing. `http.ServeMux` made the same
mistake by itself: it redirects `/cursors/..` to the cleaned path. A related lead was true too: `?force=`, as an unset shell variable gives
it, counted as true.

**Fix.** Cursor names are validated before routing, the redirect keeps the raw path, a write to an unclean path gets 404, and an empty
boolean is an error.

**Tests.** `TestRedirectNeverChangesTheTargetOfADeletion` and `TestEmptyBooleanIsAnError`.
