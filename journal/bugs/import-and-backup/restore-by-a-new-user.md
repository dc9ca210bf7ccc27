# A restore that disconnected its own user

An independent model tester of backup, restore and import found that a restore by a newly created administrator ended with "user was dropped". `CatalogEditor.restore` gave a new id to a user whose id a saved
relation had, and sessions identify their user by id. Nothing looks up users and relations by id together, and PostgreSQL's OIDs are also unique only within one system table, so users now keep their ids.

Test: `CatalogRestoreTest`.
