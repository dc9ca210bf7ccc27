CREATE TABLE answers (answer_id integer PRIMARY KEY, body text, author_id integer, divisor integer);
INSERT INTO answers VALUES (1, 'yes', 9, 0);
CREATE MATERIALIZED VIEW agreements AS SELECT answer_id, body ~ '^(Y|[Yy]es)$' AS is_yes FROM answers;
CREATE MATERIALIZED VIEW shares AS
SELECT answer_id, CASE WHEN a.name IS NOT NULL THEN 100 / divisor END AS share FROM answers LEFT JOIN authors a USING (author_id);
CREATE MATERIALIZED VIEW answered_ids AS SELECT answer_id FROM answers INTERSECT SELECT author_id FROM authors;
