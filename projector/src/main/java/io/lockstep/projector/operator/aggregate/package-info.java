/** GROUP BY and DISTINCT with retraction. */
package io.lockstep.projector.operator.aggregate;
