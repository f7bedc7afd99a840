# B2901. A React page asks its issuer for ten tokens a second

**A cost of [B2303](B2303-former-player-stays.md), which is kept.** The outside check of clients at e74c00ea counted 50 requests in five seconds, from a page with no `token` and an inline `refreshToken`.

Only a function's answer can show that the player has changed, and calls wait for it, so asking less often would delay them. Not asking lets one player pay for another's purchase.
The guide to clients now says that the hook asks too. Passing `token`, or keeping the function with `useCallback`, avoids it.
