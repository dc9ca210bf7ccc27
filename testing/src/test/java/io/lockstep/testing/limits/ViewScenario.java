package io.lockstep.testing.limits;

import java.util.List;

/** An extreme use of views, for {@link ViewLimitsIT}. */
interface ViewScenario {
    /** Creates and changes the data, and returns the names of the views. */
    List<String> createViews(SmallCluster cluster) throws Exception;

    void checkViews(SmallCluster cluster) throws Exception;
}
