# A tab that began as an error page never moved to another coordinator

Status: fixed in 0.6.0.

Found by a model, reading the dashboard in a browser. It showed a dead node as ready for good.

**Cause.** An error page names no coordinator, and its content security policy outlived the update that replaced its content.

**Fix.** The page reloads when a fresh one names a coordinator that its policy lacks. That also covers a new member.

**Test.** `DashboardTest`, in Chromium. It fails with the fix taken out.

**Cost and limits.** None.
