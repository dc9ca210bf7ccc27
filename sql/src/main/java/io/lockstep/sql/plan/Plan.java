package io.lockstep.sql.plan;

/** A logical relational plan. */
public interface Plan {}
