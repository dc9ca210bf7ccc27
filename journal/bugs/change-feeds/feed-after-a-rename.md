# A feed resumed on another relation after a rename

## How it showed

An independent model tester of the clients found that after two tables were swapped by renames, the running feed followed the old one. Its
documented resumption by name then sent the changes of the new one, so the copy was a mix of both, without an error.

## Cause

A feed ended only if its relation's definition changed, so it confirmed cuts after the rename, and no DDL had run since those.

## Fix

A rename of the subscribed relation ends the feed with `55000`.

## Test

`ChangeFeedIT.renameEndsTheFeed`.
