-- Two million lots in 100,000 accounts. A third are of one stock, whose quote changes. The largest account has 43,000 lots, each bought at another price.
-- change: UPDATE stocks SET quote = 50 + 100 * random()::numeric WHERE stock_id = 1;
-- page: positions 100000 SELECT * FROM positions WHERE account_id = :key ORDER BY market_value DESC, stock_id LIMIT 20;
-- page: worth 100000 SELECT * FROM account_worth WHERE account_id = :key;
-- page: losses 100000 SELECT * FROM losing_lots WHERE account_id = :key ORDER BY lot_id DESC LIMIT 20;
-- page: largest_losses 1 SELECT * FROM losing_lots WHERE account_id = :key ORDER BY lot_id DESC LIMIT 20;

SET lockstep.atomicity = 'per_key';
CREATE TABLE stocks (stock_id bigint PRIMARY KEY, symbol text NOT NULL, quote numeric(12, 2) NOT NULL);
CREATE TABLE lots (account_id bigint, lot_id bigint, stock_id bigint NOT NULL, shares integer NOT NULL, cost numeric(12, 2) NOT NULL,
                   PRIMARY KEY (account_id, lot_id));
INSERT INTO stocks SELECT n, 'S' || n, 100 FROM generate_series(1, 5000) n;
INSERT INTO lots
SELECT 1 + floor(100000 * power(random(), 3)), n, CASE WHEN n % 3 = 0 THEN 1 ELSE 1 + floor(5000 * power(random(), 2)) END,
       1 + floor(200 * random()), 50 + 100 * random()
FROM generate_series(1, 2000000) n;

BEGIN;
CREATE MATERIALIZED VIEW positions AS
SELECT h.account_id, h.stock_id, s.symbol, h.shares, h.shares * s.quote AS market_value
FROM (SELECT account_id, stock_id, sum(shares) AS shares FROM lots GROUP BY 1, 2) h JOIN stocks s USING (stock_id);
CREATE INDEX ON positions (account_id, market_value DESC, stock_id);

CREATE MATERIALIZED VIEW account_worth AS SELECT account_id, sum(market_value) AS worth FROM positions GROUP BY account_id;

CREATE MATERIALIZED VIEW losing_lots AS
SELECT l.account_id, l.lot_id, s.symbol, l.shares * (l.cost - s.quote) AS loss FROM lots l JOIN stocks s USING (stock_id) WHERE l.cost > s.quote;
CREATE INDEX ON losing_lots (account_id, lot_id DESC);
COMMIT;
