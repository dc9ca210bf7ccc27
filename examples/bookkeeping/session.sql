\set bakery '6f1c2a34-5b6d-4e7f-8a90-b1c2d3e4f506'

INSERT INTO currencies VALUES ('EUR', 1.08);
INSERT INTO companies VALUES (:'bakery', 'Corner Bakery', 'EUR');
INSERT INTO budgets VALUES (:'bakery', 'supplies', '2026-01-01', 300);

INSERT INTO postings VALUES (:'bakery', 1, 'bank', '2026-01-02', 5000), (:'bakery', 1, 'equity', '2026-01-02', -5000);
INSERT INTO postings VALUES (:'bakery', 2, 'supplies', '2026-01-09', 210.40), (:'bakery', 2, 'bank', '2026-01-09', -210.40);
INSERT INTO postings VALUES (:'bakery', 3, 'supplies', '2026-01-23', 145.15), (:'bakery', 3, 'bank', '2026-01-23', -145.15);

\echo Balances and budget overruns
SELECT account, balance, currency, usd_balance FROM usd_balances WHERE company_id = :'bakery' ORDER BY account;
SELECT period, account, actual, planned FROM budget_overruns WHERE company_id = :'bakery';

UPDATE currencies SET usd_rate = 1.1125 WHERE code = 'EUR';
DELETE FROM postings WHERE company_id = :'bakery' AND entry_id = 3;

\echo After a new exchange rate and a deleted entry
SELECT account, balance, currency, usd_balance FROM usd_balances WHERE company_id = :'bakery' ORDER BY account;
SELECT count(*) AS overrun_count FROM budget_overruns;
SELECT count(*) AS unbalanced_count FROM unbalanced_companies;
