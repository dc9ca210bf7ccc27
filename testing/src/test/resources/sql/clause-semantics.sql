SELECT -9223372036854775808., -9223372036854775808e0, -9223372036854775808, - - -9223372036854775808, -2147483648.;
SELECT char 'abc', character 'ab ', 'abc'::char, varchar 'abc';
PREPARE echo (numeric(3, 1), varchar(2), char) AS SELECT $1, $2, $3;
EXECUTE echo(1.26, 'abcd', 'abc ');

-- The WITH queries of an INSERT hide tables in all its clauses.
CREATE TABLE rate (id int PRIMARY KEY, amount int DEFAULT 3);
INSERT INTO rate VALUES (1, 7);
WITH rate AS (SELECT 99 amount) INSERT INTO rate AS r SELECT 1
    ON CONFLICT (id) DO UPDATE SET amount = (SELECT amount FROM rate) RETURNING r.amount;
WITH rate AS (SELECT 98 amount) INSERT INTO rate VALUES (2) RETURNING (SELECT amount FROM rate);
WITH a AS (SELECT 3 id), b AS (TABLE a) INSERT INTO rate VALUES ((TABLE b), DEFAULT), ('4', NULL) RETURNING *;
WITH a AS (SELECT 1), a AS (SELECT 2) TABLE a;

-- All references to a WITH query get the same rows, whichever shard replies first.
CREATE TABLE sample (id int PRIMARY KEY, category int);
INSERT INTO sample SELECT g, g % 2 FROM generate_series(1, 3000) g;
WITH s AS (SELECT id FROM sample LIMIT 3) SELECT count(*) FROM s a JOIN s b USING (id) JOIN s c USING (id);
WITH s AS (SELECT id FROM sample LIMIT 1) SELECT count(DISTINCT (SELECT id + 0 * g FROM s)) FROM generate_series(1, 30) g;
WITH s AS (SELECT id, row_number() OVER (ORDER BY category) n FROM sample) SELECT count(*) FROM s a NATURAL JOIN s b;
WITH s AS (SELECT id, row_number() OVER () n FROM sample) SELECT count(*) FROM s a NATURAL JOIN s b;
WITH s AS (SELECT DISTINCT ON (category) id FROM sample) SELECT count(*) FROM s a NATURAL JOIN s b;
WITH s AS (SELECT id FROM sample ORDER BY -id LIMIT 2) SELECT id FROM s a NATURAL JOIN s b ORDER BY id;
WITH s AS (SELECT id FROM sample ORDER BY random() LIMIT 3) SELECT count(*) FROM sample WHERE id IN (TABLE s);

-- ALTER TABLE applies its removals first.
ALTER TABLE rate ALTER amount SET DEFAULT 5, ALTER amount DROP DEFAULT;
UPDATE rate SET amount = DEFAULT WHERE id = 4 RETURNING amount;
ALTER TABLE rate ALTER amount SET NOT NULL, ALTER amount DROP NOT NULL;
INSERT INTO rate VALUES (5, NULL);
ALTER TABLE rate ADD COLUMN IF NOT EXISTS amount text DEFAULT 'new', DROP COLUMN amount;
SELECT * FROM rate ORDER BY id;

-- RESTRICT refuses a key change even if another row takes the key over.
CREATE TABLE slot (k int, s int, PRIMARY KEY (k, s));
CREATE TABLE booking (k int PRIMARY KEY, s int, FOREIGN KEY (k, s) REFERENCES slot ON UPDATE RESTRICT ON DELETE CASCADE);
INSERT INTO slot VALUES (1, 1), (1, 2);
INSERT INTO booking VALUES (1, 1);
UPDATE slot SET s = s - 1 WHERE k = 1;
UPDATE slot SET s = s * s WHERE k = 1;
SELECT pg_get_constraintdef(oid), confupdtype::text FROM pg_constraint WHERE conname = 'booking_k_s_fkey';
DROP TABLE rate, sample, booking, slot;
