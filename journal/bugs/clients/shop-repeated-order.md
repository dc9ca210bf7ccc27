# The example shop ordered twice, and exited with its node

## How it showed

An independent model tester of the examples found that a double click placed two orders, and that the shop exited when its node died during
a purchase.

## Cause

The form had nothing that identified a purchase. node-postgres emits `error` on a borrowed connection, where the pool does not listen.

## Fix

The form names the newest order that its page showed, and a product that was ordered after it is not ordered again. Every connection has a
listener.

## Test

`BrowserFaultIT.shopOrdersOnceIfAFormIsSubmittedTwice` and `shopSurvivesTheLossOfItsNodeDuringAPurchase`.
