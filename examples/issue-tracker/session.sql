INSERT INTO users VALUES ('ana', 'Ana');
INSERT INTO users VALUES ('raj', 'Raj');
INSERT INTO projects VALUES (1, 'Compiler');
INSERT INTO projects VALUES (2, 'Website');

BEGIN;
INSERT INTO issues (project_id, number, title, priority, assignee)
VALUES (1, 1, 'Crash on empty file', 1, 'ana'), (1, 2, 'Slow linking', 2, NULL);
INSERT INTO issue_labels VALUES (1, 1, 'bug'), (1, 2, 'bug'), (1, 2, 'performance');
INSERT INTO comments
VALUES (1, 1, '2026-03-02 09:00', 'raj', 'Reproduced'), (1, 1, '2026-03-02 11:30', 'ana', 'Fix in review'),
       (1, 2, '2026-03-01 16:00', 'raj', 'Profile attached');
COMMIT;

INSERT INTO issues (project_id, number, title, assignee) VALUES (2, 1, 'Broken download link', 'ana');
INSERT INTO comments VALUES (2, 1, '2026-03-03 08:15', 'ana', 'Only on mobile');

\echo The board of project 1
SELECT number, title, display_name, comment_count FROM open_issues WHERE project_id = 1 ORDER BY priority, number DESC;

UPDATE users SET display_name = 'Ana Silva' WHERE login = 'ana';

\echo Assigned to ana in all projects, by latest activity
SELECT project_name, title, display_name, last_comment_at
FROM open_issues WHERE assignee = 'ana' ORDER BY last_comment_at DESC NULLS LAST;

UPDATE issues SET is_open = false WHERE project_id = 1 AND number = 1;
DELETE FROM comments WHERE project_id = 1 AND number = 2;

\echo After closing one issue and deleting the comments of another
SELECT * FROM label_counts ORDER BY label;
SELECT * FROM most_discussed ORDER BY participant_count DESC;
