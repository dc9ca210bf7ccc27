-- Forms that dumps and frameworks send.
BEGIN;
SELECT set_config('search_path', '', true);
COMMIT;
CREATE TABLE tool_users (id serial, name varchar(50), email text);
INSERT INTO tool_users (name, email) VALUES ('Ann', 'ann@example.com');
ALTER TABLE tool_users ADD UNIQUE (email);
ALTER TABLE tool_users ADD PRIMARY KEY (id);
ALTER TABLE tool_users OWNER TO CURRENT_USER;
ALTER SEQUENCE tool_users_id_seq OWNED BY tool_users.id;
CREATE UNIQUE INDEX ON tool_users (lower(email));
CREATE INDEX ON tool_users (name varchar_pattern_ops);
INSERT INTO tool_users (email) VALUES ('ann@example.com');
INSERT INTO tool_users (email) VALUES ('ANN@example.com');
CREATE TABLE tool_posts (
  id int PRIMARY KEY,
  author_id int REFERENCES tool_users DEFERRABLE INITIALLY DEFERRED,
  editor_id int REFERENCES tool_users ON DELETE SET NULL ON UPDATE CASCADE
);
SELECT k, o FROM pg_index, unnest(indkey, indoption) u (k, o) WHERE indexrelid = 'tool_users_pkey'::regclass;
SET TIME ZONE INTERVAL '+00:00' HOUR TO MINUTE;
RESET TIME ZONE;
SELECT * FROM tool_users u LEFT JOIN LATERAL (SELECT u.id) x ON true;
SELECT json_build_object('id', 1);
SELECT jsonb_agg(to_jsonb(u)) FROM tool_users u;
SELECT id, count(*) OVER () FROM tool_users LIMIT 20;
ALTER TABLE tool_users ALTER name TYPE varchar(2);
ALTER TABLE tool_users ALTER name TYPE varchar(3);
INSERT INTO tool_users (name) VALUES ('Anna');
SELECT name FROM tool_users WHERE name = 'Ann';
DROP TABLE tool_posts, tool_users;
