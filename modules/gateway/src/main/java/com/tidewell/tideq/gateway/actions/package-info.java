/**
 * What all the actions of the API share. The actions themselves lie in the packages below, each
 * written once for both protocols. Each is declared once, as an {@code Operation}: those of the
 * data path in {@code MessageActionType}, and the rest in the tables that {@code Actions} gathers.
 * {@code Guards} holds each call to its declaration.
 *
 * <p>An action on a queue has two steps. It first reads its parameters, once. It then runs against
 * a route from this node's copy of the catalog, which may be stale, so that step may be repeated;
 * {@code Routes} sees to it that nothing is answered from a stale route.
 */
package com.tidewell.tideq.gateway.actions;
