CREATE USER reader PASSWORD 'fixture-password';
CREATE MATERIALIZED VIEW dear_books AS
SELECT a.name, b.book_id, b.price * t.book_count AS weighted_price
FROM books b JOIN authors a USING (author_id) JOIN author_totals t USING (author_id)
WHERE b.price * 2 > t.highest_price;
CREATE INDEX ON dear_books (name, weighted_price DESC);
CREATE MATERIALIZED VIEW shelf_names AS SELECT DISTINCT shelf, upper(name) AS name FROM catalogue;
