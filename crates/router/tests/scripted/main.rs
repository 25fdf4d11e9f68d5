//! Tests of the router against groups whose every reply is scripted.

mod calls;
mod cancellations;
mod delegation;
mod deliveries;
mod fixture;
mod flow;
mod pages;
mod reads;
mod recovery;
mod round_trips;
mod token_checks;
mod transactions;
