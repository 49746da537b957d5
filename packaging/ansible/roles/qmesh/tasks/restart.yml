---
- name: Have the machine restart its host at that time, with no connection to it
  vars:
    qmesh_wait: "while [ $(date +%s) -lt {{ qmesh_restart_epoch }} ]; do sleep 0.2; done"
    qmesh_replace: [cp, --remove-destination, "{{ qmesh_staged.dest | default('') }}", "{{ qmesh_command }}"]
    qmesh_steps: "{{ [qmesh_stop_binary, qmesh_replace, qmesh_start_binary] if qmesh_running else [qmesh_replace] }}"
    qmesh_adopt_binary: "{{ qmesh_steps | map('map', 'quote') | map('join', ' ') | join(' && ') }}"
    qmesh_detach: "{{ ['systemd-run', '--collect', '--unit', 'qmesh-restart'] if qmesh_package else ['setsid', '--fork'] }}"
  ansible.builtin.command:
    argv: "{{ qmesh_detach + ['sh', '-c', 'exec >/dev/null 2>&1; ' + qmesh_wait + '; ' + (qmesh_adopt_package if qmesh_package else qmesh_adopt_binary)] }}"
  changed_when: true
