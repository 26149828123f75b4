//! Scenario files, their generators and the model of a tunnel.
