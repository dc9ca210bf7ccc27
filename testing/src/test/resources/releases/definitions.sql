-- Release 0.2.0 ran this part.
SET lockstep.atomicity = 'per_key';
CREATE TABLE codes (
  id      integer PRIMARY KEY,
  code    char(5) CHECK (code::text ~ '^[a-z]'),
  ratio   real,
  amount  numeric,
  seen_at timestamptz,
  note    text CONSTRAINT starts_with_letter CHECK (note ~ '^\pL')
);
INSERT INTO codes
SELECT n, repeat('a', 1 + n % 5), 0.1, 2.5, timestamptz '2026-07-01 00:00+00' + n * interval '1 hour', 'note'
FROM generate_series(1, 20) AS n;
CREATE MATERIALIZED VIEW labels AS SELECT id, concat(code, '|') AS label FROM codes;
CREATE MATERIALIZED VIEW label_lengths AS SELECT length(label) AS length, count(*) FROM labels GROUP BY 1;

-- Release 0.3.0 ran this part.
SET TimeZone = 'Europe/Berlin';
CREATE MATERIALIZED VIEW matches AS SELECT *, ratio IN (0.1, amount) AS is_match FROM codes WHERE seen_at > '2026-07-01 10:00';
ALTER TABLE codes ADD COLUMN tag text DEFAULT regexp_replace('abc', 'b+', '-') CHECK (tag ~ '-');
ALTER TABLE codes RENAME COLUMN code TO symbol;
ALTER TABLE codes RENAME TO symbols;
ALTER MATERIALIZED VIEW labels RENAME TO symbol_labels;
