/** What runs on every node: it joins the cluster, follows the controller's feed, renews its lease and reports its status. */
package io.lockstep.controller.agent;
