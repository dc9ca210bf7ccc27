CREATE TABLE account (
  region text, id int, email varchar(8), balance numeric(6,2) NOT NULL DEFAULT 0 CHECK (balance >= 0),
  PRIMARY KEY (region, id), CONSTRAINT one_email UNIQUE (email, region));
CREATE TABLE entry (region text, id int, n int, amount int, PRIMARY KEY (region, id, n),
  FOREIGN KEY (id, region) REFERENCES account (id, region) ON DELETE CASCADE);

INSERT INTO account VALUES ('eu', 1, 'a', 1.005) RETURNING *, balance * 2 AS twice;
INSERT INTO account (id, region, balance) VALUES (2, 'eu', DEFAULT), (3, 'eu', '4') RETURNING id, balance;
INSERT INTO account VALUES ('us', 1), ('asia', 1);
INSERT INTO account SELECT 'us', id + 10, NULL, '2.5' FROM account WHERE region = 'eu' ORDER BY id LIMIT 2;
WITH source AS (SELECT 20 AS id) INSERT INTO account SELECT 'us', id FROM source;
INSERT INTO account VALUES ('eu', 9), ('eu', 1);
INSERT INTO account VALUES ('eu', 9, 'a');
INSERT INTO account VALUES ('eu', 9, 'much too long');
INSERT INTO account VALUES ('eu', 9, 'b', -1);
INSERT INTO account VALUES ('eu', 9, 'b', 10000);
INSERT INTO account VALUES ('eu', 5000000000);
INSERT INTO account VALUES ('eu', true);
INSERT INTO account VALUES (NULL, 9);
INSERT INTO account DEFAULT VALUES;
INSERT INTO account VALUES ('eu', 9, 'b', 1, 1);
INSERT INTO account (region, id) VALUES ('eu');
INSERT INTO account (region, region) VALUES ('eu', 'eu');
INSERT INTO account (missing) VALUES (1);
SELECT * FROM account ORDER BY 1, 2;

INSERT INTO account VALUES ('eu', 1), ('eu', 4) ON CONFLICT DO NOTHING RETURNING id;
INSERT INTO account AS a VALUES ('eu', 1, 'z', 3) ON CONFLICT (id, region) DO UPDATE SET balance = a.balance + excluded.balance RETURNING *;
INSERT INTO account VALUES ('eu', 7, 'a', 3) ON CONFLICT ON CONSTRAINT one_email DO UPDATE SET balance = DEFAULT WHERE account.balance > 100;
INSERT INTO account VALUES ('eu', 7, 'a', 3) ON CONFLICT (region, email) DO UPDATE SET (balance, email) = (8, 'b') RETURNING *;
INSERT INTO account VALUES ('eu', 7, 'b') ON CONFLICT (region, id) DO NOTHING;
INSERT INTO account VALUES ('eu', 1) ON CONFLICT (id) DO NOTHING;
INSERT INTO account VALUES ('eu', 1) ON CONFLICT DO UPDATE SET balance = 1;
INSERT INTO account VALUES ('eu', 1) ON CONFLICT (region, id) DO UPDATE SET balance = balance + 1;

INSERT INTO entry SELECT 'eu', 1 + n % 3, n, n * 10 FROM generate_series(1, 9) n;
INSERT INTO entry VALUES ('eu', 99, 1, 1);
UPDATE entry e SET amount = e.amount + n WHERE region = 'eu' AND id = 2 AND n > 1 RETURNING n, amount;
UPDATE entry SET n = n + 100 WHERE region = 'eu' AND id = 3;
UPDATE account SET balance = (SELECT sum(amount) FROM entry WHERE region = 'eu') WHERE region = 'eu' AND id = 2;
UPDATE account SET balance = balance + 1 WHERE region IN ('us', 'asia', 'us', NULL) AND id = 1;
UPDATE account SET balance = balance + (SELECT max(balance) FROM account) WHERE id < 3;
UPDATE account SET balance = balance - 5 WHERE region = 'eu';
UPDATE account SET balance = 1, balance = 2;
UPDATE account SET id = 50 WHERE region = 'eu' AND id = 1;
UPDATE account SET balance = 0 WHERE region = NULL;
UPDATE account a SET balance = balance + d.amount FROM (VALUES ('us', 1, 2.5), ('us', 99, 1)) d (region, id, amount) WHERE (a.region, a.id) = (d.region, d.id) RETURNING *;
UPDATE account a SET balance = balance + 1 FROM entry e WHERE e.region = a.region AND e.id = a.id;
UPDATE account a SET email = (SELECT 'e' || max(n) FROM entry e WHERE e.id = a.id) WHERE region = 'eu';
UPDATE account SET balance = 1 FROM account;
DELETE FROM entry e USING account a WHERE a.region = e.region AND a.id = e.id AND a.email = 'e' || e.n;
DELETE FROM account a WHERE region = 'eu' AND NOT EXISTS (SELECT FROM entry WHERE id = a.id) RETURNING id;
DELETE FROM account WHERE region = 'eu' AND id = 1 RETURNING email;
DELETE FROM account WHERE region IN (SELECT region FROM account WHERE id = 20) AND id > 10;
SELECT * FROM account ORDER BY 1, 2;
SELECT * FROM entry ORDER BY 1, 2, 3;

BEGIN;
INSERT INTO account VALUES ('new', 77);
UPDATE account SET balance = 3 WHERE id = 77;
SELECT * FROM account WHERE id = 77;
SELECT count(*) FROM account a LEFT JOIN entry e USING (region, id) WHERE a.region = 'new';
ROLLBACK;
DELETE FROM account;
SELECT count(*) FROM entry;

CREATE TABLE document (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), body jsonb, data bytea, day date, at timestamp(0), ratio float8, done boolean);
INSERT INTO document (body, data, day, at, ratio, done) VALUES ('{"b":1, "a":[2]}', '\x00ff', '2030-02-03', '2030-02-03 04:05:06.7', 1e-7, 'yes'), (NULL, NULL, NULL, NULL, 2, false);
SELECT body, data, day, at, ratio, done FROM document d WHERE EXISTS (SELECT FROM document k WHERE k.id = d.id) ORDER BY ratio;

CREATE TABLE ticket (id int GENERATED ALWAYS AS IDENTITY (START WITH 10 INCREMENT BY 5) PRIMARY KEY, n bigserial, title text);
INSERT INTO ticket (title) VALUES ('a') RETURNING *;
INSERT INTO ticket VALUES (DEFAULT, DEFAULT, 'b'), (DEFAULT, 100, 'c');
INSERT INTO ticket VALUES (1, 1, 'd');
INSERT INTO ticket OVERRIDING SYSTEM VALUE VALUES (1, 1, 'd');
UPDATE ticket SET id = 2 WHERE id = 1;
SELECT *, currval(pg_get_serial_sequence('ticket', 'id')) FROM ticket ORDER BY id;
UPDATE ticket SET n = DEFAULT;
SELECT n FROM ticket ORDER BY n;
DROP TABLE account, entry, document, ticket;
CREATE TABLE grandparent (k int PRIMARY KEY);
CREATE TABLE parent (k int PRIMARY KEY REFERENCES grandparent);
CREATE TABLE child (k int PRIMARY KEY REFERENCES parent);
INSERT INTO child VALUES (1);
SELECT * FROM child WHERE k = 1;
DROP TABLE grandparent, parent, child;

-- WITH before UPDATE and DELETE, and locking subqueries
CREATE TABLE job (id int PRIMARY KEY, state text);
INSERT INTO job SELECT g, 'new' FROM generate_series(1, 9) g;
WITH next AS (SELECT id FROM job WHERE state = 'new' ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED) UPDATE job SET state = 'running' FROM next WHERE job.id = next.id RETURNING job.id;
WITH bounds AS (SELECT min(id) AS low, max(id) AS high FROM job) DELETE FROM job WHERE id IN ((SELECT low FROM bounds), (SELECT high FROM bounds)) RETURNING id;
WITH job AS (SELECT 5 AS id) DELETE FROM job j USING job WHERE j.id = job.id RETURNING j.id;
DELETE FROM job WHERE id = (SELECT id FROM job WHERE state = 'done' LIMIT 1 FOR UPDATE) RETURNING id;
INSERT INTO job SELECT id + 10, 'copy' FROM job WHERE id < 4 FOR UPDATE RETURNING id;
SELECT * FROM job ORDER BY id;
