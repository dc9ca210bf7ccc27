# Digits of the locale in a backup

An independent model tester of the libraries found that a backup under an Arabic or Persian locale could not be restored. `"rows-%06d.gz".formatted` used the
locale's digits, and the manifest accepted only ASCII names.

Every `formatted` call has the same exposure, so `Main` sets the default locale of all commands and nodes to the root locale. The manifest accepts any decimal digits, for
existing backups. Opening those files needs a UTF-8 locale.

Tests: `BackupRoundTripIT.namesFilesWithAsciiDigitsInEveryLocale` and `ManifestTest`.
