/**
 * Turns SQL text into {@link io.lockstep.sql.syntax} records. ShardingSphere's PostgreSQL grammar finds the clauses,
 * joins and set operations of queries and DML. Tokens and scalar expressions, which that grammar gets wrong (see
 * journal/design/sql-parser.md), and the utility statements are parsed here.
 */
package io.lockstep.sql.parser;
