-- Rows for examples/issue-tracker and examples/bookkeeping, which time-interfaces.sh reads.
INSERT INTO users SELECT 'user' || n, 'User ' || md5(n::text) FROM generate_series(0, 4999) n;
INSERT INTO projects SELECT n, 'Project ' || n FROM generate_series(0, 999) n;
INSERT INTO issues
SELECT n % 1000, n / 1000, md5(n::text), n % 7 % 4, n % 3 > 0, 'user' || n * 7 % 4999 FROM generate_series(0, 49999) n;
INSERT INTO comments
SELECT n % 1000, n / 1000 % 50, timestamp '2026-01-01' + n * interval '1 second', 'user' || n % 4993, md5(n::text)
FROM generate_series(0, 119999) n;

INSERT INTO currencies VALUES ('USD', 1), ('EUR', 1.0825);
INSERT INTO companies
SELECT md5(n::text)::uuid, 'Company ' || n, CASE WHEN n % 3 = 0 THEN 'USD' ELSE 'EUR' END FROM generate_series(0, 999) n;
INSERT INTO postings
SELECT md5((n % 1000)::text)::uuid, n, 'account ' || n % 13, date '2026-01-01' + n % 365, (n % 9973 - 4000) / 100.0
FROM generate_series(0, 99999) n;
