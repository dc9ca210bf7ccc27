-- A million invoices of 100,000 accounts. Half are in one currency, whose exchange rate changes, and few amounts are equal.
-- change: UPDATE currencies SET rate = 0.5 + random()::numeric WHERE code = 'C0';
-- page: balance 100000 SELECT * FROM balances WHERE account_id = :key;
-- page: largest 100000 SELECT * FROM converted_invoices WHERE account_id = :key ORDER BY converted DESC, invoice_id LIMIT 20;
-- page: over_limit 100000 SELECT * FROM invoices_over_limit WHERE account_id = :key ORDER BY invoice_id LIMIT 20;

SET lockstep.atomicity = 'per_key';
CREATE TABLE currencies (code text PRIMARY KEY, rate numeric(12, 6) NOT NULL);
CREATE TABLE accounts (account_id bigint PRIMARY KEY, credit_limit numeric(12, 2) NOT NULL);
CREATE TABLE invoices (account_id bigint, invoice_id bigint, code text NOT NULL, amount numeric(12, 2) NOT NULL,
                       PRIMARY KEY (account_id, invoice_id));
INSERT INTO currencies SELECT 'C' || n, 1 FROM generate_series(0, 20) n;
INSERT INTO accounts SELECT n, 500 + n % 400 FROM generate_series(1, 100000) n;
-- The largest account has about 3,000 invoices.
INSERT INTO invoices
SELECT 1 + floor(100000 * power(random(), 2)), n, 'C' || (n % 2) * (1 + n % 20), 1000 * random() FROM generate_series(1, 1000000) n;

CREATE MATERIALIZED VIEW converted_invoices AS
SELECT i.account_id, i.invoice_id, i.amount * c.rate AS converted FROM invoices i JOIN currencies c USING (code);
CREATE INDEX ON converted_invoices (account_id, converted DESC, invoice_id);

CREATE MATERIALIZED VIEW balances AS
SELECT account_id, sum(converted) AS balance, max(converted) AS largest FROM converted_invoices GROUP BY account_id;

CREATE MATERIALIZED VIEW invoices_over_limit AS
SELECT i.account_id, i.invoice_id, i.converted
FROM converted_invoices i JOIN accounts a USING (account_id)
WHERE i.converted > a.credit_limit;
CREATE INDEX ON invoices_over_limit (account_id, invoice_id);
