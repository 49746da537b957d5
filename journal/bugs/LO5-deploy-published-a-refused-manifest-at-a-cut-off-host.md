# LO5: `deploy.yml` published a refused manifest at a cut-off host

State: fixed

Found by a model-run test of the operator's tools, on real hosts.

- **How it showed.** Five hosts refused a manifest whose new voters did not run. A sixth had lost its links, took it, and spread it when they returned.
- **Cause.** A host that cannot tell whether a handover would wait refuses nothing, and the playbook published everywhere at once.
- **Fix.** It publishes first at the hosts that reach most of the mesh. Those that are cut off or have just started get only what most of those took.
- **Test.** The last step of `.ci/check-fleet`.
- **Cost.** One more play. If no host of the run reaches most, all are asked at once, as an operator would ask each by hand.
