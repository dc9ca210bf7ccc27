-- A source with each kind of column and definition that lockstep follow treats differently.
CREATE SCHEMA sales;
CREATE TYPE sales.status AS ENUM ('placed', 'shipped');
CREATE DOMAIN code AS varchar(8);
CREATE TABLE "Odd ""name""?" ("a b" text PRIMARY KEY);
CREATE TABLE items (
  id int PRIMARY KEY, body text, note code, flag boolean, ratio float8, price numeric(10, 2), tags text[], profile jsonb, raw json,
  data bytea, day date, at timestamptz, span interval, uid uuid, padded char(4), address inet, status sales.status
);
ALTER TABLE items ALTER COLUMN body SET STORAGE EXTERNAL;
CREATE TABLE sales.lines (order_id bigint, number int, body text, quantity int, PRIMARY KEY (order_id, number));
ALTER TABLE sales.lines ALTER COLUMN body SET STORAGE EXTERNAL, REPLICA IDENTITY FULL;
INSERT INTO "Odd ""name""?" VALUES ('NULL'), (E'"quoted", \\ {tab\t}'), ('');
INSERT INTO items VALUES
  (1, repeat('long ', 2000), 'Zoë', true, 1e23, 12.5, '{a,"b c",NULL}', '{"b": 1, "a": [1.0]}', '{"b":  1}', '\x00ff',
   '2024-03-05', '2024-03-05 10:00:00.123+02', '1 year 2 days 03:04:05', gen_random_uuid(), 'ab', '10.0.0.1', 'placed');
INSERT INTO items (id, body) VALUES (2, repeat('second ', 2000)), (3, NULL);
INSERT INTO sales.lines SELECT g / 3, g % 3, CASE WHEN g < 3 THEN repeat('line ', 2000) END, g FROM generate_series(0, 2999) g;
