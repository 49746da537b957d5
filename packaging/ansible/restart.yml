---
# For the step from version 4, which cannot switch by a manifest. Give the time as -e qmesh_restart_at=2030-05-01T02:00:00Z
- name: Stage everywhere, and only then have all hosts restart at one time
  hosts: all
  become: true
  gather_facts: false
  any_errors_fatal: true
  tasks:
    - name: Read the time # noqa: run-once[task]
      ansible.builtin.set_fact:
        qmesh_restart_epoch: "{{ (qmesh_restart_at | to_datetime('%Y-%m-%dT%H:%M:%S%z')).timestamp() | int }}"
      run_once: true
    - name: Stage
      ansible.builtin.import_role:
        name: qmesh
        tasks_from: stage
    - name: Note when the clocks are compared # noqa: run-once[task]
      ansible.builtin.set_fact:
        qmesh_compared: "{{ now().timestamp() }}"
      run_once: true
    - name: Require a clock that is within a minute of the control machine's
      ansible.builtin.shell:
        cmd: apart=$(($(date +%s) - {{ now().timestamp() | int }})); echo "it is $apart s ahead"; [ "${apart#-}" -le 60 ]
      check_mode: false
      changed_when: false
    # Telling all machines takes about as long as comparing their clocks did.
    - name: Require time enough to tell every machine # noqa: run-once[task]
      ansible.builtin.assert:
        that: qmesh_restart_epoch | int - now().timestamp() > 3 * (now().timestamp() - qmesh_compared | float)
        fail_msg: "{{ qmesh_restart_at }} is too near, so no host will restart: run this again with a later time"
        quiet: true
      run_once: true
    - name: Restart
      ansible.builtin.import_role:
        name: qmesh
        tasks_from: restart

- name: Check that each host can vote afterwards
  hosts: all
  become: true
  gather_facts: false
  tasks:
    - name: Wait for the time
      ansible.builtin.pause:
        seconds: "{{ [qmesh_restart_epoch | int + 3 - now().timestamp() | int, 1] | max }}"
      when: not ansible_check_mode
    - name: Check
      ansible.builtin.import_role:
        name: qmesh
        tasks_from: check
      when: qmesh_running
    - name: Examine
      ansible.builtin.import_role:
        name: qmesh
        tasks_from: examine
    - name: Require the new build, which a machine that has rebooted meanwhile lacks
      ansible.builtin.command:
        argv: [cmp, "{{ qmesh_launcher }}", "{{ qmesh_command }}"]
      register: qmesh_adopted
      changed_when: false
      failed_when: qmesh_adopted.rc != 0 or qmesh_outdated
    - name: Require a running host, since none that was stopped is started
      ansible.builtin.assert:
        that: qmesh_running
        fail_msg: "{{ inventory_hostname }} has the new build, and is stopped: start it and its gateways"
        quiet: true
    - name: Require that each enabled gateway runs
      ansible.builtin.shell:
        cmd: |
          for unit in /etc/systemd/system/*.wants/qmesh-gateway@*; do
            [ ! -L "$unit" ] || systemctl is-active "${unit##*/}" || { echo "${unit##*/} does not run"; exit 1; }
          done
      register: qmesh_gateways_up
      until: qmesh_gateways_up.rc == 0
      retries: 3
      delay: 2
      changed_when: false
      when: qmesh_package | length > 0
