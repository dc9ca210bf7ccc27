-- 200,000 readers follow five authors each. All follow author 1, who is suspended and reinstated in turn.
-- change: UPDATE authors SET is_suspended = NOT is_suspended, reputation = reputation + 1, name = md5(name) WHERE author_id = 1;
-- page: following 200000 SELECT * FROM followed_authors WHERE reader_id = :key ORDER BY reputation DESC, author_id LIMIT 20;
-- page: followers 1 SELECT * FROM followers WHERE author_id = :key ORDER BY reader_id DESC LIMIT 20;
-- page: sidebar 200000 SELECT * FROM sidebars WHERE reader_id = :key;

SET lockstep.atomicity = 'per_key';
CREATE TABLE authors (author_id bigint PRIMARY KEY, name text NOT NULL, reputation integer NOT NULL, is_suspended boolean NOT NULL);
CREATE TABLE follows (reader_id bigint, author_id bigint, PRIMARY KEY (reader_id, author_id));
INSERT INTO authors SELECT n, 'author ' || n, n % 977, n % 50 = 0 FROM generate_series(1, 50000) n;
INSERT INTO follows
SELECT reader, CASE slot WHEN 0 THEN 1 ELSE slot * 10000 + floor(10000 * power(random(), 3)) END
FROM generate_series(1, 200000) reader, generate_series(0, 4) slot;

CREATE MATERIALIZED VIEW followed_authors AS
SELECT f.reader_id, f.author_id, a.name, a.reputation FROM follows f JOIN authors a USING (author_id) WHERE NOT a.is_suspended;
CREATE INDEX ON followed_authors (reader_id, reputation DESC, author_id);

CREATE MATERIALIZED VIEW followers AS SELECT author_id, reader_id FROM followed_authors;
CREATE INDEX ON followers (author_id, reader_id DESC);

CREATE MATERIALIZED VIEW sidebars AS
SELECT reader_id, count(*) AS author_count, jsonb_agg(name ORDER BY reputation DESC) AS names FROM followed_authors GROUP BY reader_id;
